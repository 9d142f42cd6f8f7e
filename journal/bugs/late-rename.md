# A rename that timed out applied later

**Found by** a model that checked histories against the promises, and by another that tried the project's own suspicions.

**Symptom.** A rename between two partitions reached only a minority of its coordinator and gave `ETIMEDOUT`. A client then wrote the
target. When the coordinator had a majority again, the old rename deleted that acknowledged file.

**Cause.** Within one partition, the log orders a timed-out mutation before every later one. A transaction's first entry orders nothing in the
other partitions, yet the driver continued an undecided transaction of any age. Only the client's abort could stop it, and that was a race.

**Fix.**

- The leader proposes a prepared step only while it serves an attempt of the mutation, and not after that attempt's deadline. So every key is
  locked before the caller returns. Otherwise it aborts with `conflict`, after which a live caller's repetition starts again.
- Locks alone were not enough: writes through a handle ignored them. A truncating open or a replacing rename that was decided just before its
  coordinator failed would still discard writes acknowledged minutes later. Changes of such a file now wait for the transaction, and reads wait for a truncation.
  The leader waits before it proposes, so old log entries apply as before. A write that overtakes the preparation began before the decision, and may precede it.

A model testing this fix found that one waiting query delayed a client's whole batch of extent queries. In a batch it now fails with `conflict`, and the client repeats it.

**Rejected.** Aborting only the transactions of earlier terms misses a pause of all voters, after which the term can continue.

**Cost.** A failover repeats the undecided transactions. While a coordinator has no majority, a file that one of its transactions was about to
truncate or delete refuses changes, although the file's own partition is healthy.

**Tests.** `LateTransactionTest` in `tests/simulation/client/late_mutation_test.cpp`.
