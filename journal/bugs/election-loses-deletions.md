# A change of leader lost pending deletions of fragments

Found by a model testing the core.

**Symptom.** 10 of 14 fragment files remained 90 s after their record was deleted.

**Cause.** The queue of deletions was only in the leader's memory.

**Fix.** Each replica remembers the nodes whose locations its applied commands have removed, and sweeps them when it starts to lead. A sweep proves again that a fragment is an orphan, so it is also safe after a rollback.

**Rejected.** A replicated row per deletion would change the log.

**Cost.** After most elections, one listing of the partition's fragments, one page at a time. A replica that has just restarted may know too few nodes; the periodic sweep covers those.

**Tests.** `FalseDeletionTest.NewLeaderDeletesTheFragmentsOfARecordThatItsPredecessorDeleted`.
