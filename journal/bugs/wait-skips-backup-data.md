# `backfill wait` ignored the data of backups

Found by a model testing the operator's tools.

## Symptom

Disks were replaced one at a time, each followed by `backfill wait`, which returned in 0.1 s. Half of a retained
backup's files were lost, and `status` then had no problem.

## Cause

The wait skipped segments that only a backup refers to. They cannot be rewritten, so in a small cluster their repair
could lack a target for the whole retention. A lost range without references was then sealed away as garbage.

## Fix

The wait includes retained segments, and their lost ranges count as unavailable ([the rule](seal-omits-ranges.md)).

If the only free node is retired for the missing shard index, another fragment moves there first, and its node then
takes the missing one. For that, a seal may retire a location while other shard indexes are incomplete. This also ends
the drain that waited for the end of a retention.

With daily backups every segment is always covered, so a loss would have been reported for ever. The live data of such a
segment is therefore rewritten, and the report ends with the old segment.

Cost: after a loss of backup data, `backfill wait` fails until that retention ends or is released.

## Rejected and failed attempts

Reusing the retired location would have needed a fence against delayed deletions on the storage node.

The first version compared only epochs. A model that tested the fix found that a restore brings back the records of
segments that only an expired backup had kept, and that these counted as lost. The check now uses the rule of reclamation.
The false report remains after the restore of a 0.4.0 backup, if a later backup of that release had a longer retention:
its single retention period does not tell when a segment was reclaimed.

## Tests

`BackupRepairTest` and `ExpiredBackupTest`.
