# Bad sectors accumulated in the data of backups

Found by a model that read the project's own records.

## Symptom

A block that kept returning I/O errors counted as a shard, and in a segment that only a backup refers to it was never
repaired.

## Cause

A read error proves no loss, so the block was not dropped. The only remedy was a rewrite of the live data.

## Fix

A block that is still unreadable after a minute is omitted from the node's answers, which are marked as partial. It is
dropped only when a rebuild brings its replacement.

A wrong shard under valid checksums is still not corrected in such a segment. Only the client's checksums can tell which
shards are right, and the cluster lacks the backup's extents. The scrub reports it.

## Tests

`BackupRepairTest.UnreadableSectorIsRebuilt`. `test_wrong_shard_that_only_a_backup_refers_to_is_corrected` is expected
to fail.
