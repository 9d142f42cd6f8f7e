# Slow-node defences in a busy cluster

## Problem

A ramp on 30 storage machines with no slow node had 45,271 slow-node verdicts, 386,949 hedged writes and 16,407 segments. Reading the code gave three causes.

| Cause | Change |
|---|---|
| A shard was overdue at most 75 ms after its stripe's median, however long that median was. A stall that every disk has in turn, such as a checkpoint, counted against each | The tolerance is the median, or twice the lag that most members have had in the last 3 s, up to 350 ms |
| Every 500 stripes earned a replacement, so the budget grew with the load | Only stripes of up to 20 ms earn one |
| Each replacement hedged every stripe in flight, 24 on average, with no budget | A token bucket of 1% of the stripes |

The lag is measured from the stripe's median, and the majority decides. So neither a pause of the client nor a few slow nodes raise the tolerance.

## Result

A simulated ramp from 50% to 200% of the sustained rate and back, with 48 clients on 18 storage nodes for 18 s. It needs 96 segments. Each cell is one run.
The changes were not measured separately, and the runs include [the changes of the windows](bursts-and-backoff.md). Only the first change affects verdicts.

| Bottleneck | Verdicts | Hedges | Segments |
|---|---|---|---|
| Disks | 5,287 to 504 | 879 to 158 | 318 to 158 |
| Storage processors | 146 to 5 | 63 to 0 | 99 to 96 |
| Processors with both roles, where the leaders are really slower | 330 to 258 | 317 to 28 | 171 to 164 |

501 of the disks' 504 verdicts came in the first 2 s, before the new clients had seen most disks stall.

## Tried and dropped

A token for each hedge, charged when its stripe ended. With 500 concurrent writes and three slow members, the first hedges used up the budget, and the
others waited for 300 ms. The budget therefore decides once per segment.
