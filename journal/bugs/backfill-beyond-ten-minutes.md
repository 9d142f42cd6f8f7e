# Backfill did not finish with 14 live nodes

Found by a model testing storage and repair and a model testing the network.

## Symptom

There were three cases. With space on only 12 nodes, writes were acknowledged and their debt was never paid. With one
node that answered queries but dropped large packets, a write had 13 shards after 690 s. With one draining node among
14, a dead node's shard had no target.

## Cause

Placement needed space on 12 nodes. A relocation got the old location as its only source, and after the failure moved
back to it. Relocation excluded draining nodes, although placement uses them as a last resort.

## Fix

Writes get `no_space` once full nodes leave fewer than 14 that are not dead, and the client then stops using its open
segment. Nodes that are only down count as having space. Cost: in a cluster of exactly 14 storage nodes, one full node
stops the writes.

A copy is sent with the sources for decoding, and a location whose rebuild has failed is the last choice. A draining
node receives a shard if its node is not up and no other can.

## Rejected and failed attempts

With the stricter rule, `OneWriterCanUseNearlyAllSpace` reached only 95.7% for one seed: it had counted stripes on full
nodes. Placement now prefers a node one percentage point before its space would become unusable, and the test passes
unchanged.

## Tests

`SpaceLimitTest.WritesAreRefusedOnceBackfillWouldLackSpace`, `DrainingNodeReceivesAShardThatHasNoOtherTarget` and
`SegmentSnapshotTest.CopyCanFallBackToDecoding`.
