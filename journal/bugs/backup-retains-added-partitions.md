# A backup retained later data in added partitions

Found by a model testing stored data.

**Symptom.** Data that was written and deleted after a backup and an addition of partitions stayed stored.

**Cause.** Only the partitions in the backup got a scope, and a missing scope retains everything.

**Fix.** Before a new partition may own segments, the controller gives it an empty scope for each backup whose snapshots exist. A backup that is still running may yet include the partition, and gets none.

**Cost.** One command per new partition and backup. Partitions that 0.6.0 added keep such data until the backup expires.

**Tests.** `PartitionAdditionTest.EarlierBackupRetainsNoSegmentOfAnAddedPartition`.
