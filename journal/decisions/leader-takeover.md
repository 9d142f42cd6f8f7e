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

## The thresholds of 0.6.0

| Event | Reaction |
|---|---|
| A candidate lacks votes for 300 ms | It repeats its requests in the same term |
| Its disk lags 50 ms behind the commits twice in a row. Above a round trip of 5 ms, that limit grows in proportion, up to 400 ms | It transfers leadership |
| One read of its store takes 300 ms | It transfers leadership, and refuses requests until the read ends |
| Its write buffer stays full for 300 ms, as on a full file system | It transfers leadership |
| A node's requests have queued for 50 ms, and some groups together get at most a quarter of the turns | It transfers those groups. It first waits 2 s if their load is new, or if it had another backlog in the last 10 s |
| Its route to its clients is slow | It transfers all |
| For 3 s, its round trip exceeds by 2 ms twice the median of the groups that it follows. Only groups with at least half its load count, and it needs two | It transfers all, and is demoted for 30 s |
| Of the three peers that it asks each second to connect to it, two fail, and nobody else connects | It transfers all, and stays demoted |

| State of a group | Effect |
|---|---|
| Its leader is saturated | A takeover needs a delay of 46 ms instead of 3, for twice as long |
| Two followers are demoted or saturated | The same |
| Its commit rate has risen by half in the last 2 s | The same |
| Its round trip, with the sync, averaged over 10 ms before the leader became slow | The same |
| Three followers are saturated, or five are demoted or saturated | No takeover, and no transfer for a slow disk, queue or route, or for balancing |
| Its leader is saturated, and one follower is saturated or three are demoted | No takeover |
| It is the controller, for which no write waits | A takeover needs a delay of 43 ms for 300 ms |

The leader names two fast followers as its *successors*. It prefers *steady* ones, whose longest recent response time is at most twice the median voter's plus 3 ms.
All voters monitor it, but the successors act first.

| Step | Rule |
|---|---|
| Observe | Each append echoes the follower's clock, which gives the round trip. An append is *timely* within two round trips of the other voters plus 3 ms. While timely appends arrive, monitoring sends no message |
| Ping | A successor pings the leader after 10 ms without a timely append, and then every 10 ms. It waits 60 ms if the group had no proposal in the last 200 ms. The other voters wait 110 ms. The 10 ms grow to a third of the limit below |
| Compare | If a ping is unanswered after the peers' round trip plus 3 ms, the follower pings the other voters. The ping is *late* if a quorum answers before the leader |
| Decide | A late ping adds 10 ms to a sum, and an answered one subtracts 5. The limit is the largest of 20 ms, three round trips, and 1.25 times the median voter's longest recent response time. That time halves every 4 s, but below 40 ms every 30 s. Each further rank adds 10 ms |
| Request | The follower asks the voters to ignore the leader's appends for 20 ms plus four round trips, and to report their last entry. A voter that still gets timely appends refuses |
| Elect | With a quorum, the follower campaigns without a pre-vote, or nominates a voter with a longer log |

When the leader has been silent for twice the usual time of a commit, or of another call, the client probes it directly and through a follower at once. It repeats that after 20 such timeouts at the earliest. It omits it in a busy cluster.
If the relayed response arrives 3 ms before the direct one, the client reports that to the leader.
A node hands over once a sixth of the clients of the last 100 ms have reported, and at least three.
It ignores reports while it is saturated, or its request rate has risen by half in the last 2 s.

The load of a group is its leader's request rate, averaged over 16 s, plus 100 per second. A new leader continues from the commit rate that it saw as a follower. The load of a node is the sum over the groups that it leads.
A node transfers the group that evens out two loads most. The target must be a fast and steady follower. Its new load must stay below the source's old one by a fifth of the source's request rate.

## The whole matrix of 0.6.0

These are results of `tools/measure_slow_nodes.py` with four seeds. Latencies are medians in ms, ratios are those of the worst seed, and elections are sums.

| Fault | p99 | p99.9 | Ratios to the healthy run | Elections |
|---|---|---|---|---|
| `none` | 32.5 | 40.8 | 1.00, 1.00 | 0 |
| `net:3:leader` | 35.8 | 43.3 | 1.12, 1.08 | 0 |
| `net:40:leader` | 33.5 | 44.3 | 1.03, 1.19 | 7 |
| `net:2000:leader` | 33.3 | 43.7 | 1.03, 1.10 | 5 |
| `inbound:200:leader` | 33.5 | 45.2 | 1.03, 1.12 | 5 |
| `client_net:40:leader` | 33.0 | 42.9 | 1.03, 1.13 | 6 |
| `disk:500:leader` | 33.0 | 41.2 | 1.02, 1.04 | 8 |
| `pause:2000:leader` | 33.0 | 44.0 | 1.02, 1.11 | 5 |
| `starve:20:leader` | 33.6 | 44.2 | 1.05, 1.16 | 5 |
| `cpu:0.2:leader` | 33.4 | 43.1 | 1.04, 1.07 | 7 |
| `queue:20:leader` | 34.6 | 51.5 | 1.07, 1.33 | 6 |
| `net:200:two` | 34.1 | 49.2 | 1.06, 1.33 | 9 |
| `starve:20:two` | 35.7 | 50.4 | 1.16, 1.33 | 9 |
| `net:200:storage` | 33.5 | 41.8 | 1.04, 1.22 | 1 |
| `net:200:three` | 47.2 | 153.0 | 3.69, 3.98 | 1 |
| `net:20:all` | 108.7 | 119.5 | 3.47, 4.81 | 1 |
| `disk:20:all` | 79.6 | 89.0 | 2.50, 2.27 | 0 |
| `net_jitter:5:all` | 62.4 | 80.8 | 2.10, 2.13 | 7 |
| `pause_jitter:8:all` | 47.8 | 65.5 | 1.56, 2.09 | 4 |
