# Repeated restarts postpone reclamation (open)

**Found by** a model testing the core. 0.6.0 has it too.

**Symptom.** With a rolling restart of all nodes every 4 minutes, no deleted data was freed within 794 s. Without restarts, that took 365 s.

**Cause.** `Controller::load_map` counts the epoch's age from the process's start, so no epoch begins until the controller's leader has run for 5 minutes.
Low space and `gc run` still start one.

**Not fixed.** No fix was built. A replicated age, like the retention clock, needs a feature version.
Counting a loaded epoch as expired is simpler, but would make all clients open new segments just after a failover.

**Cost.** None, because nothing was changed.

**Test.** `RepeatedRestartsDoNotPostponeTheNextEpoch` is expected to fail.
