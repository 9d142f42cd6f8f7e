# When a Raft round starts

## Problem

Each follower had its own window: one batch, or two if the first had at most two entries. With round trips of milliseconds, an entry therefore waited for the
fourth of five unrelated round trips before its own began. With fast syncs, nearly every entry was a round of ten messages.

## Options

One simulated run per cell, with 8,000 open-loop commits on nine voters. Cells are the client's p50 / p99 in ms, and Raft messages per commit.
*Slow* has a round trip of 2 ms. *Fast* has 0.1 ms, and adds 0.1 ms per sync. A column names the added sync time and the commits per second of all groups.

| Policy | Slow, 0.5 ms, 7,500, 4 groups | Slow, 1 ms, 7,500, 4 groups | Slow, 2 ms, 7,500, 4 groups | Fast, 2,000, 1 group |
|---|---|---|---|---|
| A window per follower (before) | 7.09 / 8.86, 2.17 | 8.23 / 10.27, 1.72 | 10.40 / 13.52, 1.32 | 0.60 / 0.89, 9.59 |
| One round at a time | 7.18 / 9.45, 1.80 | 8.24 / 10.99, 1.52 | 10.65 / 14.39, 1.14 | 0.68 / 1.02, 7.95 |
| No limit | 5.89 / 7.05, 6.39 | 6.68 / 7.81, 5.82 | 8.24 / 9.62, 5.09 | 0.59 / 0.82, 9.71 |
| A round every 2 ms | 6.46 / 8.06, 2.94 | 7.33 / 9.03, 2.88 | 8.96 / 10.78, 2.74 | 1.57 / 2.53, 2.81 |
| A round every 6 ms | 8.21 / 11.56, 1.24 | 8.91 / 12.34, 1.24 | 10.53 / 14.26, 1.19 | 2.56 / 5.36, 1.98 |
| At the commit, or at a tick of 3 ms | 7.04 / 9.03, 2.08 | 7.90 / 10.00, 2.07 | 9.61 / 12.09, 1.98 | 0.68 / 1.11, 7.88 |
| **At the commit, or at a tick of 2.5 ms** | 6.77 / 8.62, 2.43 | 7.63 / 9.49, 2.39 | 9.66 / 12.37, 2.01 | 0.68 / 1.11, 7.88 |
| The same with three batches in flight | 6.77 / 8.64, 2.44 | 7.62 / 9.50, 2.39 | 9.21 / 11.26, 2.41 | 0.68 / 1.11, 7.88 |

The last three also keep 1 ms between rounds after one of four entries or more.

| | Slow, 1 ms, 800, 4 groups | Slow, 1 ms, 18,750, 32 groups | Slow, 1 ms, 30,000, 4 groups | Fast, 8,000, 1 group |
|---|---|---|---|---|
| Before | 6.16 / 8.51, 12.31 | 7.44 / 10.25, 4.96 | 8.22 / 10.04, 0.43 | 0.77 / 0.98, 4.15 |
| Chosen | 6.32 / 8.90, 12.05 | 7.37 / 9.49, 4.12 | 7.55 / 9.40, 0.62 | 1.05 / 1.57, 1.40 |

## Decision

Latency and messages trade against each other; no policy halves the messages at the night's load without adding about 1 ms to p50.
The tail of a write is the main number, so slow networks get the tick: 0.3 to 0.7 ms less at p50, for 12 to 52% more messages with four groups.
With 32 groups, the studio's number per set of nine nodes, the shared tick lowers both p99 and the messages.
Fast networks pay 0.1 to 0.3 ms at p50 for 18 to 66% fewer messages.

Three batches in flight let a follower with a hung read accept more entries than `FollowerWithHungReadAcceptsABoundedNumberOfEntries` allows, so the limit stays at two.

On a loaded host, three alternating runs could not separate the two policies by CPU time or latency. Neither has been compared on separate machines.

## Fixed sets of nodes

Groups share a tick's messages only if they have the same members. 256 partitions on 72 nodes now use 8 sets. Existing clusters are not rearranged, and replacements can leave the sets.
The gain was not measured by itself.

The first version gave the controller the same members as a partition, so that five failures stopped both. It now spans the sets.
