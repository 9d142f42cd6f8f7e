# Nodes that returned after their repair stayed empty

## Symptom

Found by a model testing disks and their replacement. Four of 18 nodes returned after an outage or a cancelled drain, and the
writable space stayed at a quarter of its earlier value.

## Cause

Rebalancing excluded every node that a segment had left. In a small cluster, most segments had been on the returned nodes.

## Fix

It excludes only a node that the same shard index has left. Each pair is still used once, so the moves end.

## Tests

`LowSpaceTest.NodesThatReturnAfterTheirRepairAreFilledAgain`. Without the fix, one of its two seeds fails.
