# One long retention applied to all later backups

## Symptom

Found by a model testing the operator's tools. While regular backups overlapped, deleted data stayed for the longest retention
ever requested. A failed backup extended the retention too.

## Cause

The map had one duration, the maximum, for all segments.

## Fix

Each backup has its own epoch, start and expiry. A segment stays while a backup that started before it lost its references is
retained. A failed attempt removes its record. A record adds about 35 bytes to each map change, so their number is limited to
2,048.

## Failed attempts and alternatives

With one record per attempt, every attempt raised the map's version and then found leaders without it. The backup now waits for
them.

## Test

`test_short_retention_ends_during_a_long_one`, `test_failed_backup_retains_nothing`, `BackupRetentionTest`.
