# Compaction filled the cluster while a backup was retained

Found by a model testing storage and repair.

## Symptom

On a cluster that was 65% full, a backup and then the deletion of a quarter of the files lowered the writable space from
158 MiB to 0.

## Cause

Compaction copied the live data of every sparse segment, although the retention kept the old segments.

## Fix

The segment table counts the bytes that are stored twice, until the old segment is deleted. Compaction of covered
segments stops when these reach a quarter of the writable space. In the same run, 127 MiB remain. Cost: a nearly full
cluster compacts slowly, and a full one not at all, until the backups are released.

## Rejected and failed attempts

Never compacting a covered segment would end compaction for good under daily backups. Stopping only when space is low
would still let a deletion take all but 15%.

## Tests

`SpaceLimitTest.CompactionUnderABackupLeavesMostWritableSpace`.
