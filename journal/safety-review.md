# Safety review of the changes for 0.4.0

This review is model-labelled. It traced interleavings in the source, and compared each changed test with that of 0.3.0.
Each fault below had a failing test before its fix.

## Faults

| Fault | Fix |
|---|---|
| A handler answered `not_leader` on a node that still led. The client then waited for a later term, and all its later calls to that leader failed | Only the routing step sends `not_leader`. Correcting one handler, as was done first, left others |
| A client that knew a term which a rollback of all voters had lost never accepted the new leader. With 4 lost elections the restart overtook the lost term, with 20 it did not | A query that has waited in vain returns the member's present leader, and the client adopts it |
| The listener probe deposed a leader with a queue of handshakes | See [the slow leader](raft-slow-leader.md) |

Answering a query at once with an earlier term was rejected, because every lagging follower would then undo a failover.

## Traced without a finding

- **A definite error, and then the mutation.** A call forgets only the attempt that was refused. An abort's result counts only if
  the session table stores it. A conflict erases a pending result, but never the result of an abort.
- **Applying twice.** All attempts share a sequence. A new one follows only a definite error.
- **A live file called gone.** The query is a linearizable read and tests the same two conditions as a commit. The table outlives
  a restore, which is one reason to remount after one.
- Lock checks at commit, the parity check of rebuilds, and the adoption of fragment locations.

The mount's system calls, claims on open files and the health reports were not reviewed.

## Remaining limits

- A mutation's lifetime is bounded by its partition's term, not by a clock. If the partition has no majority for ten minutes,
  a dead client's request or unfinished transaction can apply after them. The partition has acknowledged nothing meanwhile, but a
  rename can then replace a newer file in another partition. This was traced, not run.
- A rebuild from exactly ten sources, and a copy of a shard, are not verified until the next scrub.

## Changed tests

| Test | Verdict |
|---|---|
| Cold start, removal and one rollback with 7 voters | As strict: each tests both sides of the new limit |
| Three pinned Raft seeds | They no longer produce the same faults. Without the rule about learners' positions, two unit tests and the random run fail. The two seeds about a removal have a scenario instead |
| The oldest silent connection | Stricter: exactly one connection closes |
| Write faults in `bench` | As strict: the run must still report a failure, and the expected one must appear |
| Methods of the client key | The test sent protocol version 1 and failed. `abort`, `commit`, `update_claims`, `wait_for_leader` and `check_replication` add no right. `replace_down_voters` changes the cluster map, but only as the controller would later; it is documented now |
| `PartitionOverloadTest` with 2 proposals | As strict: it still requires more refusals than successes, and the same ratios |
| A refusal within 1 ms instead of 0 | Needed for the query that finds a deleted file |
| `NodeHealthTest` | As strict, on real connections |
| The bounded proposal queue | Had lost the check of refusals. Restored in a new test |
| Compaction of recreated generations | Had lost the check that a segment is deleted. Restored |
| Tests of saturation flags, deferral and input classes | Their mechanisms are gone. Four whose behavior remains are restored: two slow disks, delayed storage nodes, a burst, and a forwarded call with four paused voters. The second no longer forbids waits in the window. Two more that limited such waits, for one slow leader and for a write of many stripes, are not restored |
| Eight tests of the congestion window on a queue model | Deleted without a replacement. Five passed unchanged on the write window |
| A dead client's mutation | With forwarding restored it failed only through a retransmission on a blocked link. It now fails through the paused voter |
| `file_gone` before a refusal | Fails without the query, as it should |

The other three window tests failed on the first write window:

| Case | Required | Measured |
|---|---|---|
| 3,000 clients at twice a capacity of 5,000 or 1,500 writes/s, on a server that also serves expired writes | 98% of the capacity | 0 |
| The delay rises from 2 to 300 ms at 95% load | No error | 2,995 of about 19,000 |
| 1,200 writers on 4 clients, each waiting for its last write | No error | 1,423 of 24,000 |
