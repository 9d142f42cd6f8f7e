# A write that timed out applied after a truncation

**Found by** a model testing leases and metadata.

**Symptom.** Packets to a file's partition were lost for 2 s, and a write gave `outcome_unknown`. The client truncated the file by its name, which
was in another partition. TCP then retransmitted the commit, and the old bytes appeared in the empty file.

**Cause.** A request carried a timeout, which the server counted from its arrival. A commit that had waited in a socket therefore got a new 2 s.
The client orders its own requests after an unsettled one only within a partition.

**Fix.** The report suggested more ordering in the client. That would not help when another client truncates, or when the writer has exited and its kernel
still retransmits. So the deadline itself is now absolute. Every response reports the age of its connection by the server's clock. A call to a leader
names the age at which it ends, and the leader proposes no mutation after that. The client's estimate is a lower bound: it ignores the
response's transit time, counts from the start of the server's handshake, and subtracts 0.1% for drift.

It needs no synchronized clocks. A client whose clock has stopped underestimates the age, which is safe. It fails only if the leader's clock stops
or runs slow while the leader keeps its term.

**Cost.** 8 bytes per request to a group. After a delayed response or half an hour without one, the first mutation can be refused once, and is repeated at once with the age from that refusal.

**Tests.** `DelayedMutationTest` in `tests/simulation/client/late_mutation_test.cpp`.
