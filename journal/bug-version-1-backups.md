# Backups of 0.4.0 were checked by wall clocks, and gave false loss reports

## Symptom

Found by models testing the operator's tools and their fixes. A backup whose data was gone could pass the check of its age. After
a restore, segments that 0.4.0 had reclaimed counted as lost backup data, which blocked `backfill wait` and drains.

## Cause

Such backups have no id and share one retention, which a later backup may have extended.

## Fix

`admin restore` asks the partitions whether every segment that the backup refers to still exists. For a partition that does not
answer only the wall clock is left, and the command says so. A retention that ends between this check and the switch is also seen
only by the wall clock.

A segment that only the shared retention keeps counts as reclaimed if the nodes of ten shard indexes prove that they hold nothing
of it.

## Tests

`test_version_1_backup_is_refused_once_its_data_is_reclaimed`, `BackupRepairTest.ReclaimedSegmentIsNoLossOfAVersion1Backup`.
