# A backup after `admin recover` lost its data with an earlier one

## Symptom

Found by a model testing the operator's procedures. A recovery from 4 lagging members brought deleted files back. They were backed
up and deleted again. When an earlier backup expired, 3 to 5 of 8 became unreadable in the new one.

## Cause

Their segments, in another partition, were kept only for the earlier backup. Such a segment was not marked again, so it still
counted as unreferenced since before the new backup.

## Fix

A retained segment is marked again after a rollback. Cost: one mark of each per reclamation interval, until the next epoch.

A backup and a second deletion could still both precede that mark. A backup holds the references and the segment records of one instant, so
it now fails if it refers to a segment that is recorded as unreferenced, and names `gc run`. Cost: that refusal, and the segment ids in the command's memory.

Restarting the retention of all such segments was rejected, because a rollback also revives records whose fragments are deleted.
They would count as lost backup data, and block `backfill wait` and drains.

## Tests

`ReturnedFileBackupTest.BackupAfterTheNextMarkKeepsItsData`. `BackupIsRefusedUntilTheNextMark` and
`test_backup_of_a_returned_file_is_refused_until_a_reclamation` replace `BackupBeforeTheNextMarkKeepsItsData`, which requested the retention without creating a backup.
