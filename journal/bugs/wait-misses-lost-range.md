# `backfill wait` succeeded for a file without any shard

Found by a model that followed up the limits in the documents.

## Symptom

All 14 nodes were rolled back to a state between two writes to one segment. `backfill wait` succeeded and `status`
reported 14 shards, while the second file was unreadable.

## Cause

As in [the short seal](seal-omits-ranges.md): a range that no node lists was invisible if the segment had other,
complete ranges.

## Fix

An unsealed segment is compared with its references during a wait, and after a change of leader or of the answering
processes. Cost: those scans of the reverse indexes.

## Tests

`AbsentDiskTest.RangeThatAllNodesHaveLostIsReportedInAnOpenSegment`.
