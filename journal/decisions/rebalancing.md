# Rebalancing, writable space and low-space reclamation

## The problem

After 6 nodes joined 18 full ones of 150 MB, `df` offered 800 MiB and 110 to 200 could be written: a stripe needs 14
distinct nodes, and nothing moved. On a nearly full cluster, a delete took 334 s to free space.

## Writable space

It is the largest S with sum(min(free_i, S)) >= 14 S. A test compares that with greedy placement. With 12 or 13 live
nodes the stripe width is their count, because writes still succeed and `df` should not say 0. Racks are left out:
placement gives up the rack limit before it refuses a write.

## Moving data

| Option | Verdict |
|---|---|
| Compaction rewrites segments | Not built. It writes 14 fragments to move one, and 8 of them into the full nodes' reserve |
| The rebalancer adds the location itself | Not built. A pending segment that no check has seen has unknown redundancy, which raises an alert |
| The rebalancer asks the segment monitor for a move | Chosen. The check first confirms 14 shards, and the copy, seal and deletion are those of a drain |

The first version waited only for the seal. On nodes of 4 MiB it moved 22.0 and 20.6 MB where 16.2 MB give an even
distribution: deletions are spaced by 50 ms, so sources still looked full. A move now also waits for the deletion, and
the total stays below that bound.

## Placement stranded space too

I assumed that balanced nodes make the reported space writable. But a simulated writer could not fill 90% of 18 empty
nodes, because it keeps its seed. In a model with 100 seeds, the share of the free space that one writer used was (minimum, median):

| Nodes | Fixed seed | New seed per segment | Nodes with 1/14 of the free space first |
|---|---|---|---|
| 18 | 0.73, 0.83 | 0.92, 0.95 | 0.95, 0.98 |
| 24 | 0.75, 0.84 | 0.96, 0.99 | 0.99, 0.99 |
| 100 | 0.94, 0.96 | 0.99, 0.99 | 0.99, 0.99 |

I took the last rule, for up to 28 nodes, where a node in every stripe has at most twice the mean load. The real cluster
then wrote 576 of 693 reported MiB (83%). That rule needs a current map, and a fast writer fills small nodes between two
heartbeats: the simulator wrote 58 to 64% then. A new seed for every segment would cost connections in large clusters,
so it changes only near a full node. With both rules, two runs wrote 608 of 640 and 592 of 635 MiB.

## Deletes

The time was the sum of the epoch (5 min), the grace period (60 s) and two passes (0 to 40 s each). Frequent epochs
throughout low space would make every client of a large cluster open 30 times as many segments for weeks. So a leader
requests an epoch only if open segments hold over 1% of the writable space, and the other delays shrink tenfold. The test
on real processes takes 19 s, including the start and the fill; the earlier binary exceeds its 30 s.

## Write latency during rebalancing

`tools/measure_rebalancing.py`, alternating runs on 16 of 32 cores, with a load average of 70 to 220 from other work.
Each run with rebalancing moved 170 to 176 MB in the measured 10 s. That is one partition's rate, probably because a writer opens its
segments in partitions whose leader it knows.

| Storage | p99 without, ms | p99 with, ms | Ratio of medians |
|---|---|---|---|
| Disk | 27.3, 6.8, 170.0 | 25.0, 21.6, 93.2 | 0.92 |
| Memory | 11.9, 12.3, 11.8, and 23.3 without a partner | 8.4, 8.8, 13.0 | 0.74 |

The noise is larger than the target of 1.15, so these runs do not establish it.

On an idle machine, with data in all partitions, the target was missed. These runs moved 620 to 710 MB in 10 s:

| Storage | Copies | p99 without, ms | p99 with, ms | Ratio of medians |
|---|---|---|---|---|
| One disk for 24 nodes | 1 MiB pieces | 8.64, 5.50, 6.37 | 9.47, 11.58, 12.48 | 1.82 |
| The same | An eighth of the rate (100 MB) | The same | 7.30, 9.47, 8.16 | 1.28 |
| Memory | 1 MiB pieces | 3.97, 3.09, 3.60 | 5.06, 3.74, 4.19 | 1.16 |
| Memory, with the background pacer | 1 MiB pieces | 3.76, 3.34, 3.14 | 4.26, 4.74, 4.19 | 1.27 |
| The same | **256 KiB pieces** | The same | 3.57, 3.46, 3.28 | 1.03 |

A lower rate did not suffice, and would make the rebalancing of large nodes take months. My guess was that a piece occupies an event loop
that also leads a partition, which no quorum hides. Shorter pieces meet the target at the same rate. They cost four times as many syncs,
whose effect on a real disk I have not measured. On the shared disk every copy delays all 24 nodes, which separate machines would not see.

## The rules of 0.6.0

| Rule | Detail |
|---|---|
| Source | At least half full, and not below the mean usage |
| Target | Below the mean, and 10 percentage points below the source |
| A node without space for repair | Is a source for every node with usable space |
| Racks | The target's rack then has at most two fragments of the segment, or no more than the source's rack had |
| No oscillation | Rebalancing never returns a fragment to a node that it has left |
| Rate | Per partition, `compaction_bytes_per_second` for every 14 nodes, and about 20 fragments per second |
| Repair first | No round starts while the partition has a repair that can proceed |
