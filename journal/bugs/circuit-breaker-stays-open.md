# A circuit breaker stayed open, and hid deletions

**Found by** a model that checked histories against the promises, and one that tried the project's own suspicions.

**Symptom.** While commits took 1.15 s, a client that had missed one deadline had all writes refused and its reads failed. Another client's succeeded. Its writes to a deleted file gave `EIO` instead of `ESTALE`.

**Cause.** Probes and aborts had 1 s, while a commit has up to 1.9 s. Each probe that timed out needed an abort of its own, and had the lowest weight at the leader. A write that the breaker refused never asked for its generation.

**Fix.** A probe has a write's timeout and the weight of an abort, and needs no settlement. The timeout of a repeated abort doubles. Any acknowledged write closes the breaker,
and an abort that the leader answers in time does not open it: that write now fails with `overloaded`. A refused write asks for its generation, without waiting for settlements.

**Failed attempt.** Letting one refusal per second wait 150 ms for that query broke the promise that refusals in an outage are immediate. A refusal now waits only if the previous query was answered.
So the refusals within one round trip of the breaker's opening can still be `EIO` for a deleted file.

The longer timeouts alone passed the simulation, but not the real cluster. Each abort, and each of its hedges, was one more log entry, which kept the slow disks busy
and made the next commit miss its deadline. An abort now waits for its running commit, and returns a stored result without an entry.

**Still open.** With those disks, about half of the writes of both clients fail. In a later run of the original script, the breaker closed but none of the first client's 9 writes succeeded, so the script still fails at times.

**Tests.** `CircuitBreakerTest`. `tests/cluster/test_slow_commits.py` is expected to fail.
