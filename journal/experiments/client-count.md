# The cost of a client

The same 7,500 writes/s took three times as long from 480 clients as from 160, and failed from 1,520, while the floor barely changed.
Checkpoints, hedging with avoidance, and congestion windows had each been ruled out as the only cause.

## Cause

The storage machines are over 90% busy at that load, and pay for any further work with larger batches. Each client kept four segments
(small and large stripes, each with a standby on other nodes) and up to 56 connections. With 5 writes/s, it took more than the run to open
them: after 20 s a node still accepted 46 connections/s, at about 2 ms each. The queues then caused hedges, and those more queues.

30 storage machines, two rounds, TCP, one run each. A throwaway build removed one thing after the other. Cells are p50 / p99 in ms;
with 1,520 clients, the range of p50 from second 8 to 24.

| | 160 clients | 480 | 1,520 | Its connections per node | Its refused writes |
|---|---|---|---|---|---|
| Unchanged | 53 / 93 | 95 / 210 | 370-590 | 2,146 | 21,611, throughout |
| No standby | | | 175-350 | 1,304 | 425, in the first 5 s |
| Also one segment for all sizes | 50 / 81 | 67 / 116 | 103-278 | 948 | 378 |
| Also no avoidance or hedging | 44 / 75 | 65 / 140 | 81-216 | 848 | 354 |
| Two-round floor | | | 35 | | |

Of 2,386 hedges with 160 clients, 16 won. In [the simulation of slow nodes](../decisions/stragglers.md#each-defence-by-itself), the standby and its hedges
had improved only p99.99, and only with 5% of the nodes slow. What remained with 1,520 clients went with [datagrams](../decisions/datagrams.md).

## Change

- One segment per kind of stripe. A stripe is written again only after its segment has been replaced. That removed the hedge margin, the hedge
  tokens and the hedge credit. The first write that meets three slow nodes takes about 45 ms in an idle cluster, instead of under 5.
- Large stripes share the small stripes' connections for a client's first 8 MiB. They keep their own segments, so that compaction of logs does not copy frames.
- A node's overdue time accumulates and expires, in place of a threshold for one response, an adaptive margin and probes. The old threshold
  was 15 times the typical latency, so under load it never found a node that was always five times slower.
- A node counts as silent after five times its previous latency instead of four, so that one factor serves both comparisons. That was not measured alone.
- Two slow members are replaced after some seconds, like one. The design says at once, which was free only with a standby.

## Wrong turns

| Variant | Result |
|---|---|
| A quorum that is 400 ms overdue replaces its segment without a token | 11 segments per client in 10 s of overload, in which every node is slow at times |
| A shard is compared only with its own stripe's median | With datagrams some medians are very short: 21,831 verdicts and 2,310 segments in 100 s of a healthy cluster. With recent medians as a lower bound: 751 verdicts and no replacement in 25 s |

## Open

From the runs of `41dccdd` in `docs/fleet.md`. None has a profile yet.

- In 12 minutes at 7,500 writes/s, p99 rose from 29 to 46 ms. The storage nodes' processor time stayed at 13 to 16%, but that of the metadata nodes rose steadily from 26 to 64%
  of a core, at a constant 680 log entries/s. The disks of these machines fill after about 22 minutes.
- A slow node that changes every 3 s raises p99 1.11 to 1.27 times. It is never slow for long enough to be replaced, so its clients wait for 12 of 13 shards.
- 1,520 clients have 1.5 to 2.0 times the p99 of 160. 1% of their writes take two rounds, about one for each segment.
