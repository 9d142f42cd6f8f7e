# Backups of 0.4.0 were checked by wall clocks, and gave false loss reports

## Symptom

Found by models testing the operator's tools and their fixes. A backup whose data was gone could pass the check of its age. After
a restore, segments that 0.4.0 had reclaimed counted as lost backup data, which blocked `backfill wait` and drains.

## Cause

Such backups have no id and share one retention, which a later backup may have extended.

## Fix

`admin restore` lists the fragments of the storage nodes, and needs ten shard indexes of every segment that the backup refers to.
It repeats that once the partitions are suspended. The wall clock can still refuse a backup, but no longer suffices to accept one.
Cost: the suspension lasts for that listing, and a backup whose data is on 5 unavailable nodes needs `--allow-expired`.

The first fix asked the partitions. Those do not answer while they are suspended or lost, so data that was reclaimed during the
command went unnoticed. Refusing whenever a partition is silent would have made an interrupted restore unrepeatable.

A segment that only the shared retention keeps counts as reclaimed if the nodes of ten shard indexes prove that they hold nothing
of it.

## Tests

`test_version_1_backup_is_refused_once_its_data_is_reclaimed`, `test_version_1_backup_is_refused_if_its_data_is_reclaimed_during_the_restore`,
`BackupRepairTest.ReclaimedSegmentIsNoLossOfAVersion1Backup`.
