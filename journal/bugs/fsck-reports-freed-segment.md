# `fsck` reported a freed segment as lost data of a backup

Found by a model reviewing [retention scopes](../decisions/retention-scopes.md#a-lost-scope).

**Symptom.** After a recovery had lost a backup's scope, `fsck` gave `unavailable_backup_range` for a segment that the scope had freed, although `backfill wait` succeeded.

**Cause.** `fsck` did not know which backups have a scope, so it could not apply the owner's rule.

**Fix.** The owner's listing names the segments that count as reclaimed once their fragments are deleted.

**Remaining.** For such a backup, a real loss of ten whole fragments on running nodes is the same state, and is not reported.

**Cost.** None.

**Test.** `LostScopeTest`.

`LossOfABackupWithoutItsScopeIsReported` shows the remaining case (`backup-without-scope`). It has the same set-up as the test of a freed segment, and the opposite expectation, so no rule on the cluster's state passes both.
Nodes would have to record their deletions, or `fsck` would have to read the backup's file. Neither was built.
