# Pacing the swaps of merging and compaction

## Problem

With 3,000 mounts, the p99 of a write rose from 160 to 410 ms while earlier logs were merged. A swap of 256 extents took only 0.6 to 1 ms.
But the byte limit counted whole batches, whose swaps then followed without a gap: 4,400 extents/s in bursts, on all nine replicas, while the logs added 1,330/s.
All logs of a job also reached the threshold of 4,096 extents together.

## Options

| Option | Result |
|---|---|
| RocksDB's compaction threads at idle priority | Rejected. p99 while merging stayed at 46 ms, against 42 to 50, on one host |
| A lower `compaction_bytes_per_second` | Rejected. It leaves the bursts within a batch, and no constant suits both a night and an idle cluster |
| A rate that follows the backlog in extents | Rejected. A hot file's hint counts its merged extents too, so a new leader would overestimate the backlog a hundredfold |
| 64 extents per swap, at a rate that follows the partition's load | Chosen. A prototype with a constant rate gave 19 to 22 ms |

## Design

[The design](../../docs/design/reclamation.md#pacing) has the rates. Four details keep merging from falling behind:

- A pass is followed by a pause of 20 s, and a copy precedes its swaps. So the factor is 1.5 instead of the prototype's 1.4, and a pass that used its whole minute has no pause after it.
- If that is not enough, the rate doubles after 30 such passes. Only passes that ran count, so a long outage does not end in a burst.
- The time limit used to cancel a pass. With pacing, that would discard up to eight copies each minute, so a pass now only starts no further copy.
- The minimum of 256 extents/s equals the byte limit for extents of 64 KiB. Pacing therefore never slows the compaction of large extents.

The bypass for low space and repair is evaluated for each swap. A repair that is requested during a long pass of compaction ends the pacing of that pass.

## Measurements

In the simulation, one partition takes 800 appends/s for 25 s:

| Variant | Peak extents/s in 200 ms | Extents swapped | Backlog age at the end |
|---|---|---|---|
| No pacing | 21,665 | | |
| Only the rate for the backlog | Below 2,400 | 7,597 | 20 s |
| Both rates | Below 2,400 | Above 17,600 | Below 6 s |

On one busy host, a real cluster did not show the gain. It had one partition, 1,200 writes/s to 10 logs for 80 s, and three CPUs. The p99 of two runs, in ms:

| 0.7.0 | Pacing | Pacing and [extent runs](extent-runs.md) |
|---|---|---|
| 14.0, 15.2 | 16.0, 14.0 | 9.7, 11.9 |

With four logs, the seconds in which 0.7.0 merged did not stand out from the noise either. A node there has one replica instead of eight, so only a run at full size can confirm the prototype's result.

## Cost at full size

Each of the 256 leaders keeps three counters and one timer, and reads nothing from its store for them.
Swaps of logs take four times as many log entries: about 1,600/s for the night's 105,000 appends/s, which is 1% of the commits.
