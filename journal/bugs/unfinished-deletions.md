# Leader changes stopped the compaction of a full cluster

## Symptom

Found by a model that read the project's own records. In simulation, compaction stopped after five leaders had failed just after
deleting a record.

## Cause

Pending deletions of fragments were only in the leader's memory. The periodic sweep finds them, but at one page of one node per 20
s.

## Fix

A leader sweeps each full node once, before it compacts. Cost: one listing of the partition's fragments per change of leader on a
full cluster.

Recent segments still wait for a partition without a majority. It may refer to them, so deleting them could lose data.

## Tests

`FullClusterTest.NewLeaderFinishesTheDeletionsOfItsPredecessor`.
