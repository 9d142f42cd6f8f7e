# Wrong shards stayed in backups and after unverified rebuilds

## Symptom

Found by a model that read the project's own records. In simulation, a backup with one shard that was wrong under valid checksums
did not survive 4 later losses, although the scrub had reported the shard. Three shards that were decoded from a wrong one, with
only ten sources, stayed unnoticed until a scrub. A cluster test hit that case when nodes started slowly.

## Cause

The only remedy was a rewrite of the live data. Its reader needs the extents to find the client's checksums, and the cluster lacks
those of a backup.

## Fix

A cell's checksum is seeded with its address, so cells can be found by trying all starts and lengths near the block. The scrub
then tries every ten shards, and drops the blocks that differ from the codeword with intact cells. Repair rebuilds them. A rebuild
with ten sources, or with a mismatch, requests that check for the time when 14 shards answer. Cost: up to 2 s on a worker thread
per block.

My first version searched only five data shards. With all five wrong it found no cell, and dropped correct blocks.

A wrong source among the only ten that are left is a fifth loss, which no code can correct. A copy of a wrong shard is still one
loss.

## Tests

`WrongShardTest.ScrubCorrectsTheSegmentOfABackup`, `ParityScrubTest.RebuildFromTenSourcesIsCorrectedWithoutAScrub`,
`BlockWithFiveWrongShardsIsNotDropped`, `CopyOfAWrongShardIsStillOneLoss`, `ShardArbitrationTest`,
`test_wrong_shard_that_only_a_backup_refers_to_is_corrected`.
