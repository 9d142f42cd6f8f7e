# A restore accepted a backup whose data was gone

## Symptom

Found by a model testing the operator's tools. Of two overlapping backups, the newer was accepted after the older had been
restored. An expired backup was accepted if its machine's clock had been ahead. All their files were unreadable.

## Cause

Backups were ordered by the map version at their start instead of their snapshots, and their age came from two wall clocks.

## Fix

Each attempt of a backup has a record in the cluster map, and is usable while that exists. Expiry, release and a restore of any
backup that may be older remove it. A backup that ran concurrently with the restored one is refused even if it was older. The file
has format version 2. Files of version 1 keep the old checks, because they have no id.

## Test

`BackupRetentionTest.RestoreRemovesBackupsThatStartedEarlierAndEndedLater`, `test_short_retention_ends_during_a_long_one`.
