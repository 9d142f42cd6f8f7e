# A delayed deletion could remove a shard after a restore

## Symptom

Found by a model that read the project's own records. In simulation, a node executed a deletion of the discarded state after the
restore had switched. I did not get a real network to delay one for that long.

## Cause

A deletion is harmless because a retired location is never used again, but a restore forgets which are retired.

## Fix

A deletion carries the lineage of its sender, and a node refuses it if its map has a higher one. The new lineage sweeps all nodes
anyway.

## Tests

`FalseDeletionTest.DelayedDeletionOfADiscardedLineageIsRefused`.
