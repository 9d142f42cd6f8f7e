# Congestion control for reads

## Problem

3,000 mounts read one file of 16 MiB. 1,753 got `EIO`, the nodes sent nine times the bytes, and writes beside them failed.
After 400 ms a read asked all 14 nodes for its whole range, after 3 s it discarded what had arrived, and after 10 s it failed.
A client could not tell a busy node from a silent one: with 3,000 readers, both send it nothing for seconds.

## Design

[The manual](../../docs/design/data-path.md#reads-under-load) has the rules. The choices behind them:

| Question | Chosen | Rejected |
|---|---|---|
| How does a client learn that a node is busy? | A response with a ticket, and a repeated request | Notifications: they need subscriptions, and a request could not be cancelled. A ticket that is not returned costs nothing |
| How does a node learn that bytes have left? | Acknowledgements, requested only above half of the window | `SIOCOUTQ`: it would be polled across the network threads |
| What shows a queue at the node? | The shortest round trip of several tickets | The latency of responses, which is mostly that of the client's own link |
| What extends a deadline? | Tickets and slow responses, while ten shards are live. Of failed attempts, only the first counts | Any response: nine answering nodes would extend a read forever |

The new fields are ignored by 0.7.0, and only a node that asks gets an acknowledgement, so no feature version is needed.

## Measurements

Simulated production nodes with links of 200 Mbit/s (`ReadStormTest`). Cells are bytes sent per byte needed. The changes are cumulative.

| Change | 48 clients, 16 MiB in one read | 160, 4 MiB in one read | 160, 4 MiB in reads of 128 KiB | 300, 1 MiB in reads of 128 KiB |
|---|---|---|---|---|
| Tickets, windows, the budget, and only the late range | 1.15 | 1.24 | | |
| No hedge in a segment with five busy nodes | 1.01 | 1.02 | 1.31 | 1.84 |
| The cells fetched for decoding serve later reads | 1.01 | 1.02 | 1.04 | 1.25 |
| No hedge when several shards are late and none has answered | 1.01 | 1.02 | 1.04 | 1.15 |

The first hedge of a read within one shard precedes all evidence, and fetches ten times its bytes. Delaying it would slow reads beside a slow node, so its bytes are used instead.
One run each with 3,000 simulated clients and 2 MiB gave 1.003 times the bytes and 1.004 times the links' time, with a timeout of 1.5 s and no failure.

Real processes on 3 shared cores: 60 clients read 30 MB from 16 nodes with links of 200 Mbit/s and buffers of 20 ms. Ten links need 7.2 s. One run each.

| Version | Time, s | Bytes | Failed writes |
|---|---|---|---|
| 0.7.0, library (28 nodes, 6 cores) | 50 | 8.7 | 0 |
| Fixed send window of 8 MiB, library | 7.8 | 1.11 | 0 |
| 0.7.0, mounts (28 nodes, 6 cores) | 26 to 31 | 4.7 to 5.5 | |
| Fixed send window of 8 MiB, mounts (3 runs) | 19 to 23 | 2.0 to 2.3 | 105 to 128 |
| Adaptive window, and 2 s before a busy node stalls, mounts | 12.1 | 1.23 | 50 |
| The same, with one scheduler group per node | 9.5 | 1.07 | 0 |
| The same, 28 nodes (2 runs) | 10.1, 12.2 | 1.03, 1.30 | 0 |
| The same, library | 8.0 | 1.02 | 0 |
| The same, 24 mounts and 80 Mbit/s (2 runs) | 9.3 | 1.38, 1.39 | 0 |
| 2 s before any stall during congestion: 24 mounts (2 runs) | 8.1, 8.3 | 1.10, 1.11 | 0 |
| The same, 60 mounts, which saturate the cores (2 runs) | 11.9, 12.7 | 1.03, 1.04 | 0 |

## Wrong guesses

- **A stall timeout of 400 ms suffices once nodes send tickets.** It did in the simulation. On real processes, tickets of saturated nodes came later than that, and each false stall fetched four times a read's bytes.
- **Only a node that has sent tickets needs the longer timeout.** Links lose packets before their windows fill, and a moving average of the latency followed too slowly. Any recent slow read now selects it.
- **The failed writes came from the links.** The nodes shared one scheduler autogroup against 60 of the mounts. The two changes of the fifth row were not measured apart.
- **A timeout shows the peer's silence.** A client that had been paused for 1 s failed 8 of 64 reads, because its timers ran before its input. A late timer now counts for the requests.
- **The read window may fall below a stripe.** By reasoning, not by a trial: sequential readers would then move in step from node to node, and use one link of ten.

## Cost with 3,000 mounts and 1,000 nodes

A waiting request costs its node one response and one request per second: about 12,000 of each with four per mount. A saturated node gets one acknowledgement per response.
It keeps about 1 KB per reading connection, and visits them at most 20 times per second. An idle node does nothing. Partitions and the number of files do not matter.
A client keeps up to 8 MiB of cells after decoding.

## Limits

- One file still has ten links. [Caches](hot-data-caches.md) would spread it.
- A storm on a file of 1 MiB in reads of 128 KiB exceeded 1.25 times the bytes for 2 of 60 seeds, with 1.26 and 1.27. Keeping the cells of smaller fetches did not help, and the cause is unknown.
- A node whose waiting clients all have round trips above 10 ms keeps its smallest window, which serves four of them at a time.
- A disk's queue gives no tickets. Reads behind a disk queue of over 2 s are decoded without a budget.
- During congestion, a node that falls silent delays a client's first read by up to 3 s.
