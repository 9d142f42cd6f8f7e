# Repair stalled on a full cluster of unequal nodes

## Symptom

Found by a model testing full clusters. Six nodes of 48 MB and eleven of 16 MB were filled, and two large ones were killed.
In 2 of 4 runs, one segment stayed at 13 shards, although some small nodes were only 85% full.

## Cause

The nodes outside that segment had no space for repair, so rebalancing had to free some. It accepted only targets below the
mean usage of about 62%. Those were the four large nodes, which already had a fragment of every segment.

## Fix

While a node has no space for repair, every node with usable space is a target. Otherwise the mean still applies,
so that a fragment is not copied to a node that is itself a source.

## Tests

| Test in `RepairReserveTest` | Seeds that fail without the fix | With it |
|---|---|---|
| `FullClusterOfUnequalNodesRepairsTwoLargeDeadNodes` | 4 of 8 | 0 of 16 |
| `NodeAboveTheMeanUsageReceivesFragmentsThatBlockRepair` | 7 of 8 | 1 of 16 |

The original scenario, with real processes, reached 14 shards in 4 of 4 runs.

## What remains

Seed 3 of the second test stalls for another reason. The two possible targets, of about 800 KB each, have 35 and 50 KB free.
That is over 4%, so they report space for repair, and rebalancing frees nothing on them. But they refuse the fragment of 52 KB.
`get_segment_byte_limit()` derives the fragment length from the mean capacity, which is four times theirs.
A node could report that it has no space for repair until a refused length fits. That has not been tried.
`FragmentLargerThanTheFreeSpaceOfItsTargetsIsRepaired` shows it with 2 of 6 seeds.

## A source that is not quite full

After the [pacing of probes](../decisions/commit-loop.md) had changed the order of the moves, seed 2 of that test stalled again. The pacing was not the cause.
The blocked node was 98% full and reported its refusal. The only target was 95% full, and the fragment would have fitted, but made it fuller than the source, so the move was never made.

Such a source now counts as full, unless the target lacks space for repair too. The test passes with 18 of 18 seeds, and with 17 before.
At full size a fragment is about 0.001% of a node, so the rule changes almost nothing there.
