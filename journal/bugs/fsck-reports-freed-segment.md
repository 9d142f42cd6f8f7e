# `fsck` reported a freed segment as lost data of a backup

Found by a model reviewing [retention scopes](../decisions/retention-scopes.md#a-lost-scope).

**Symptom.** After a recovery had lost a backup's scope, `fsck` gave `unavailable_backup_range` for a segment that the scope had freed, although `backfill wait` succeeded.

**Cause.** `fsck` did not know which backups have a scope, so it could not apply the owner's rule.

**Fix.** The owner's listing names the segments that count as reclaimed once their fragments are deleted.

**Remaining.** For such a backup, a real loss of ten whole fragments on running nodes is the same state, and is not reported.

**Cost.** None.

**Test.** `LostScopeTest`.

`LossOfABackupWithoutItsScopeIsReported` shows the remaining case (`backup-without-scope`). It has the same set-up as the test of a freed segment, and the opposite expectation, so no rule on the cluster's state passes both.

## An attempt at `backup-without-scope`

A real cluster took a backup while four voters of its partition were down. The procedure for lost changes then undid the scope, and the backed-up file was deleted. Ten storage nodes restarted with these losses:

| Scope | Loss on the ten nodes | `fsck` and `backfill wait` | `admin restore FILE` without `--yes` |
|---|---|---|---|
| Lost | Only the fragment files | Report it | Accepts the backup |
| Lost | Everything but the identity and the map | **Succeed** | Refuses the backup |
| Intact | The same | Report it | Accepts the backup |

So the bug needs ten nodes that have also lost their fragment index.

The attempt removed the exception of `may_have_lost_scope`, to prefer a false report to a missed one. Both commands then reported the loss in the second row.
But in a run without any loss, where a segment outside the backup was freed before the recovery, the `backfill wait` of the recovery procedure failed after its 120 s.
It counted that segment as lost backup data. That needs no disk fault and lasts until the backup's release, so it is worse than the bug. The change was not kept.

Two exact fixes remain unbuilt. Nodes could record their deletions until no earlier backup is retained, which is a new stored format with its own expiry.
Or `fsck` could read the backup's file, but the cluster knows only 40 bytes of its name. `admin restore` already makes that check for a backup that precedes a recovery.
