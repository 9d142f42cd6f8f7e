# A backup retains only the segments that it refers to

## Problem

A model that acted as an administrator took a backup, filled the cluster with one new file and deleted it. 875 KB of files then used 4.0 of
4.4 GiB. The retention covered every segment up to two epochs after the backup, because it starts before the snapshots exist. It also covered
segments whose files were deleted before the backup but which no mark had visited. `status` named no cause, and only all backups could be released.

## Options

| Option | Why not |
|---|---|
| Start an epoch at the backup | Clients rotate up to a minute later, and keep a standby segment. Files that were deleted before the backup stay retained |
| Each partition's last segment id in the cluster map | 256 partitions x 8 bytes x 2,048 backups is 4 MB for every process. It also misses the earlier deletes |
| A row per backup and segment | Millions of replicated writes per backup at 5 PB |
| **One row per backup and owner, with ranges of segment ids** | Chosen: one log entry per partition, of at most 16 KiB |

The backup already reads every reference, so it computes the ranges without further requests. Ids without a record do not split a range,
because they are never allocated again.

A scope only narrows the record in the controller. An absent scope means the old rule, so the retention of earlier releases, a killed backup and a
recovery that loses the row need no code. A restore imports the backup's own scope, because the backup has the records of segments that the scope has freed since.
Without it, `fsck` and `backfill wait` would report them as lost data of the backup.

## A lost scope

"Needs no code" was wrong for one case. A recovery, or the restore of a concurrent backup, can lose a scope and return the records of segments that
it has freed. They counted as lost backup data, which blocked `backfill wait` until the backup's release. Only the backup's file could rebuild the scope.

Such a backup now follows the rule of [version 1 backups](../bugs/version-1-backups.md): a segment counts as reclaimed if ten shard indexes are proven empty.
The cost is that a real loss of ten whole fragments on running nodes is not reported for that backup. The two states are the same in the cluster, so only the backup's file could tell them apart.
The owner [tells `fsck`](../bugs/fsck-reports-freed-segment.md) to which segments the rule applies. `LostScopeTest` builds the resulting state directly.

## Snapshots

`RetentionScope` and `RetentionUsage` name a holder id, and nothing in them is specific to backups. Marking, compaction, repair and `fsck` all ask
`list_segment_holders()`. Another kind of holder needs a source of live holder ids there, in `erase_obsolete_scopes()` and in `status`.

## Limits

The unit is the segment. The garbage in a segment that a file still uses is not attributed to a backup.

## The records of 0.6.0

| Record | Stored in | Written | Includes |
|---|---|---|---|
| `RetainedBackup` | The cluster map | Before the snapshots | The segments up to two epochs ahead that had not lost their references at the start |
| `RetentionScope` | Each owner's segment table, key `t` + holder id | After all records are read, and by a restore | Up to 1,024 ranges of segment ids. An absent scope includes every segment |

The retention is measured on a clock in the cluster map. It runs up to 4 minutes over, and longer if the controller loses its leader.

A recovery, or the restore of a concurrent backup, can lose a scope and return the records of segments that it has freed. A backup without
its scope therefore does not hold a segment once the nodes of ten shard indexes prove that they have nothing of it.
