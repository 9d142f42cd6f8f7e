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

## Tests

`BackupRepairTest.UnreadableSectorIsRebuilt`.
