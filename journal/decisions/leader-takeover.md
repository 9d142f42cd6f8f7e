# Followers take over from a slow leader

This replaces most of [raft-slow-leader.md](raft-slow-leader.md).

## Problem

On 30 machines, 40 ms of network delay on one leader raised p99 from 39 ms to 135-159 ms, and that leader stayed. Its round trip was
below the threshold of 50 ms, the gap at the onset was below the timeout of 60 ms, and both limits then grew with its own round trips.
`slow_node_benchmark` reproduces that, and shows the same for a starved leader, inbound delays, and a leader that is slow only for its clients or in its queue.

## Options

| Option | Verdict |
|---|---|
| Lower the old limits to 10 and 24 ms | Meets the goal for one slow node in a prototype. With all nodes slow it gave 11 to 73 elections, and four times the refusals in an overload |
| Commit through two replicas, or witnesses | Not built. The response still comes from the leader |
| A protocol with two leaders | Not built. The restart rule, read barriers, leases and watches assume one |
| Two followers ping the leader every 10 ms, and compare it with their peers | Meets the goal in a prototype, for 22 to 33% more Raft batches. Idle groups are not covered |
| One ping per pair of nodes | Not built. It saves messages only where groups share a leader and a successor |
| Appends echo the follower's clock, and pings start only without a timely append | Chosen. It covers idle groups, and all voters can monitor |

The short election timeout, its heartbeats every 15 ms, and the leader's measurement of its own network are gone. With them the healthy benchmark sent 10,472 batches/s, and without 10,122.
The rule for a slow disk stays, because such a leader answers pings in time.

## Results

p99 / p99.9 in ms, and the worst seed's ratios to its healthy run. "Before" has two seeds and "after" four. The healthy latency fell through other changes of the same day.

| Fault | Before | Ratios | After | Ratios | Elections after |
|---|---|---|---|---|---|
| `none` | 35.3 / 42.8 | 1.00 / 1.00 | 32.0 / 38.9 | 1.00 / 1.00 | 1 |
| `net:3:leader` | 39.3 / 46.6 | 1.12 / 1.11 | 36.2 / 43.7 | 1.16 / 1.18 | 1 |
| `net:10:leader` | 57.8 / 64.7 | 1.65 / 1.53 | 32.5 / 42.7 | 1.03 / 1.14 | 7 |
| `net:40:leader` | 142.3 / 153.1 | 4.09 / 3.69 | 32.8 / 44.1 | 1.03 / 1.19 | 7 |
| `net:200:leader` | 37.0 / 69.5 | 1.08 / 2.03 | 32.6 / 44.8 | 1.02 / 1.19 | 7 |
| `net:2000:leader` | 37.1 / 70.8 | 1.07 / 2.10 | 32.8 / 44.4 | 1.03 / 1.21 | 7 |
| `inbound:200:leader` | 150.8 / 417.4 | 4.82 / 10.06 | 33.2 / 46.3 | 1.05 / 1.27 | 8 |
| `client_net:40:leader` | 71.0 / 79.2 | 2.02 / 1.85 | 32.2 / 43.5 | 1.03 / 1.15 | 6 |
| `client_net:500:leader` | 148.3 / 427.9 | 4.36 / 10.34 | 32.3 / 43.2 | 1.02 / 1.16 | 5 |
| `disk:500:leader` | 36.0 / 42.7 | 1.04 / 1.01 | 32.5 / 39.6 | 1.02 / 1.07 | 6 |
| `pause:2000:leader` | 36.8 / 70.8 | 1.07 / 2.10 | 33.0 / 45.8 | 1.05 / 1.29 | 8 |
| `starve:20:leader` | 76.1 / 89.8 | 2.28 / 2.34 | 33.0 / 46.4 | 1.03 / 1.34 | 9 |
| `cpu:0.2:leader` | 1001.2 / 1054.2 | 28.59 / 25.13 | 32.7 / 43.7 | 1.04 / 1.16 | 8 |
| `queue:20:leader` | 275.2 / 425.3 | 8.93 / 10.32 | 33.5 / 53.5 | 1.06 / 1.80 | 6 |
| `net:200:two` | 38.5 / 109.2 | 1.16 / 3.61 | 34.0 / 57.5 | 1.08 / 1.71 | 10 |
| `pause:2000:two` | 38.2 / 108.0 | 1.15 / 3.55 | 33.9 / 58.3 | 1.08 / 1.79 | 10 |
| `starve:20:two` | 76.1 / 89.8 | 2.28 / 2.34 | 34.6 / 52.0 | 1.12 / 2.14 | 8 |
| `net:200:storage` | 40.8 / 47.8 | 1.17 / 1.16 | 38.5 / 48.2 | 1.22 / 1.29 | 1 |
| `net:20:all` | 124.2 / 133.1 | 3.53 / 3.13 | 110.2 / 117.7 | 3.49 / 3.13 | 0 |
| `disk:20:all` | 75.5 / 82.4 | 2.15 / 1.99 | 79.3 / 86.8 | 2.52 / 2.26 | 0 |
| `net_jitter:5:all` | 65.4 / 76.0 | 1.87 / 1.79 | 64.8 / 81.3 | 2.09 / 2.14 | 4 |
| `pause_jitter:8:all` | 50.6 / 63.8 | 1.45 / 1.51 | 48.2 / 66.2 | 1.59 / 1.93 | 6 |

The goal was 1.15 / 2. Three rows with one or two slow nodes miss it: a delay of 3 ms, which is within the margin; two starved nodes in the worst seed; and two slow storage nodes, which lead nothing.
The two kinds of jitter on all nodes caused no election before.

## What each step gained

All figures are for four seeds of the benchmark, or for six of the load simulation with slow metadata processors.

| Finding | Change | Effect |
|---|---|---|
| The two successors took two of the five places of the eager followers: healthy p99 37.3 ms, 9,848 batches/s | They are eager in addition to the fastest five | 36.6 ms, 10,086. Six eager followers gave 36.0 ms for 11,122, and were not chosen |
| With few pings, their peaks underestimated the jitter: 20 elections with pauses of 8 ms on all nodes | The leader sends the median of its followers' peak response times | 9 elections, and 4 to 7 in later runs |
| One needless election demoted a voter, which quadrupled the margin. One seed then kept a leader with 10 ms of delay | The limits rise only from two demoted voters on | All seeds replace it |
| Pings every 10 ms on a network with round trips of 42 ms: 4,462 batches/s against 2,222 before | The interval follows the limit | 2,859 |
| The clients' relayed probes also started the leader's check for a wrong MTU | They have their own method | Not separable from the next row. I first took this for the main cost, which was wrong |
| A leader that is busy with handshakes answers relayed probes first, and handed over. Goodput at four times the capacity fell from over 765 to as low as 303 writes/s | Reports are ignored while the request rate rises | No such hand-over |
| A new leader gets the repeated requests of all clients, took that for foreign work, and handed over again | A group moves at once only if its load is steady and the node had no recent backlog | |
| A leader at 90% of its capacity is slower than its followers, which took over, above all during bursts of background work | A rising commit rate, or a round trip above 10 ms, raises the margin to 46 ms | A margin that grew with the square of the round trip was tried first, and left 1 to 3 takeovers in five of six seeds |

## Limits

- A sudden rise of the jitter on all nodes still causes a few elections, until the peak has been observed.
- For 2 s after a rise of the load, and on disks that need 10 ms per sync, a delay below 46 ms is tolerated.
- A leader that is slow for only a few clients stays.
- After a hand-over, a rename or `chmod` of a leased directory still waits for one lease. Writes and creations inside it do not.
