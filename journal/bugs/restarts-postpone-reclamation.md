# Repeated restarts postponed reclamation

**Found by** a model testing the core. 0.6.0 has it too.

**Symptom.** With a rolling restart of all nodes every 4 minutes, no deleted data was freed within 794 s. Without restarts, that took 365 s.

**Cause.** `Controller::load_map` counted the epoch's age from the process's start, so no epoch began until the controller's leader had run for 5 minutes.
Low space and `gc run` still started one.

**Fix.** From feature version 3, a map change that begins an epoch carries the leader's wall time, and each replica stores it under the key `e`.
A replica derives the epoch's age from it when it applies the change or loads its store, and then continues on its monotonic clock.
If the key is absent, as after the bootstrap or the finalization, the next map change carries the leader's own estimate.

| Rejected, by reading | Reason |
|---|---|
| Counting a loaded epoch as expired | All clients would open new segments just after each failover to a restarted node |
| A replicated age, like the retention clock | Each step is a new map for every process, also in an idle cluster |

**Result.** 14 real nodes with default settings got a rolling restart every 200 s, after a mount had written and deleted 20 MiB.
Without the fix, the epoch stayed at 1 and nothing was freed in 620 s. With it, the epoch had advanced at 310 s, and the space was free at 376 s.

**Cost.** One field in `MapChange`, and one key. A new leader with a wrong wall clock starts one epoch early, or late by at most one interval. Safety does not depend on when epochs begin.
Before the finalization, the bug remains.

**Test.** `RepeatedRestartsDoNotPostponeTheNextEpoch`. The other tests of `EpochTimerTest` cover a recent epoch, clock steps and version 2.
