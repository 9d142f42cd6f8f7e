# Nothing scrubbed the store of the replicas

Found by a model testing the core.

## Symptom

A table file was damaged on five of nine voters, one at a time. `backfill wait`, `status` and `fsck` passed after each.
After a restart, the partition had no leader.

## Cause

The block cache holds the whole store, and nothing read its files.

## Fix

The store is verified like [the index](index-not-scrubbed.md). Damage stops the node's replicas, so `status` names
the disk and the controller replaces them. Cost: one read of the store per `storage.scrub_interval_ms`, at the scrub's
rate.

## Tests

`test_voter_with_a_damaged_store_is_reported_and_replaced` and
`RocksDbStoreTest.VerificationFindsDamageBelowACachedBlock`.
