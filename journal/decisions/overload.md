# Overload, bulk deletes and the client's CPU

Local figures come from one 32-vCPU VM whose host took up to 15% of its time. Unless a range is given, each is one run.
"The local load" is `bench night --clients 40` against 18 nodes confined to 8 cores, with the generator on 12 others.

## Problem

At twice the sustainable load, goodput fell to 71% in writes and 55% in bytes. The guess was that nodes store the shards
of failed writes. That was one of three causes.

| Cause | Evidence, at 50,000 writes/s offered | Change |
|---|---|---|
| Every write was sent, and waited in the nodes until its deadline | 166,000 `unavailable` and 6,000 `outcome_unknown` beside 82,000 successes | Congestion windows |
| A checkpoint synced its fragments one at a time, about 12 ms each. The journal filled and all writes stalled | Checkpoints took 1.3 to 1.5 s, back to back, with the disk at 200 MB/s. A 128 MiB journal only postponed the stall | Write all files, then sync them |
| Stalled nodes were marked slow or unreachable, so clients hedged, probed and opened segments. More fragments made checkpoints longer | 1,955 segments for 40 clients in 10 s, and 13% of stripes hedged | Limits on those defences |

| Build | Acknowledged writes/s | MB/s | Timeouts per success |
|---|---|---|---|
| Before | 11,691 | 89 | 2.1 |
| Windows alone, four runs | 9,809 to 13,468 | 48 to 187 | 0.2 to 0.9 |
| Windows, and a 128 MiB journal | 24,272 | 261 | 0.17 |
| All three | 28,008 | 386 | 0.001 |

So on this machine the windows alone gained nothing in writes; they matter once the stalls are gone. In the queue model of
`congestion_window_test.cpp`, whose server never stalls, goodput at twice the capacity is 0 without them and 100% with them.

## Where to refuse

A node cannot refuse usefully. Its 13 peers have stored their shards by then, a refusal costs it the same two packets as a
write, and on the fleet's machines the queue is in the network, where the node does not see it. A late shard is also still
needed, so nodes keep serving requests for 5 s. Only the client sees every queue, as latency.

A window was preferred to a refusal probability. It is clocked by responses, so it cannot overshoot, and it delays before it
refuses: a writer that waits for each write sees no error.

## The window's rule

| Attempt | Failure | Fix |
|---|---|---|
| Change by target / latency per write | A partition that refuses and is retried has fast successes and slow failures. The successes outvoted the failures, and 55% of the stored stripes were wasted | A change that is linear in the latency, with a failure as 20 targets |
| Cut to the writes in flight at each late write | With 5% of the responses 900 ms late at half the capacity, late writes filled the window and up to 9% were refused | Only three consecutive late writes, or a failure, remove the unused part |
| A minimum of one write | Not run: 3,000 clients at 1,500 writes/s would queue for 2 s | A pause after each write |
| A target of 150 ms | 150 storage machines whose normal p99 was 300 ms refused 217 of 3.7 million writes at half their peak | 350 ms, and a write that has waited is sent anyway if latencies are low |
| That exception, judged by a mean latency | The partition wasted 30% of the stripes again | No high latency during the whole wait |
| That exception, for windows below one write | 3,000 clients resumed together, and goodput swung between 11% and 100% | It needs a window of one write |

The higher target has a price: in the local load, timeouts were 7.6% of successes against 0.6%, in runs that also differed in
the spilling of inodes. Four of seven runs at twice the capacity had `outcome_unknown`, up to 1.7% of the writes, and none of two
with 150 ms. A lower target for partitions alone was not tried.

With the final code the windows by themselves give 21,566 writes/s against 16,674, and 255 MB/s against 197 (one run without them).

Left as it is: a step to twice the capacity with 3,000 clients of about one write in flight each. In the model, goodput is near
zero for 2 s at 5 writes/s per client and for 10 s at one write in 3 s, while the server works off requests that have timed out.

## Commits that overtake refused ones

`ExcessWritesAreRefusedBeforeTheirShardsAreSent` failed after unrelated changes: 89.8% of the stored stripes were committed, against
a limit of 90%. The first guess was slow convergence, because 60 s of measurement gave 92 to 95%. A trace showed a sawtooth instead:
the window swung between 8 and 60 about every 2 s. A refused commit waits for the retry budget, while a new one is sent at once
and takes the free slot in 40 ms. These successes grew the window for 1.5 s, until the refused commits reached their deadlines.

The window now does not grow while a refused request to its partition is being retried. In the trace it then falls to between 3
and 6, where the partition admits 4. The test's limit was raised to 98%. This was measured only in the simulator, with one client.

| 20 seeds | Stripes committed | Writes acknowledged in 10 s |
|---|---|---|
| Before | 88.5 to 96.4% | 840 to 987 |
| After | 99.3 to 99.8% | 964 to 1,408 |

## Defences that fed the overload

On 30 storage machines just below their packet rate, 30% of stripes were hedged and 11 to 17% of writes failed. The simulator
reproduced that once hosts had a rate limit (`set_receive_duration`): 30 nodes of varying speed, 150 clients, at 72% of the
nominal capacity unless stated otherwise. Cells are the last 4 of 12 s.

| Defences | p50 ms | p99 ms | Hedges | Slow marks | Segments opened |
|---|---|---|---|---|---|
| Before (300 clients at 75%; 3.6% of the capacity refused) | 289 | 723 | 18% | 2,192 | 442 |
| A credit for hedges, and a threshold of 5 typical latencies | 107 | 275 | 3% | 2,696 | 549 |
| A threshold of 15 instead | 98 | 166 | 5% | 140 | 1 |
| Final, with the margin after transient slowness | 113 | 213 | 4% | 449 | 32 |
| No hedging and no avoidance | 63 | 175 | 0 | 0 | 0 |

Avoidance sustains itself: all clients leave the same nodes, which makes others slow. At half the capacity it raised p99 from 25
to 100 ms. There the threshold alone gave 48 ms, the margin alone 56 ms, and both 38 ms. Excluding a tenth of the nodes instead
of a quarter gained less (47 ms, with 2,193 marks against 5), and was not kept.

With 5 of 100 simulated nodes slow for 3 s at a time, the limits changed neither p99 nor p99.9 (0.88 and 0.89 ms at 50 writes/s),
and no write failed. At 1,000 writes/s, p99.99 was 12.9 ms against 1.4, on different random faults.

## Bulk deletes

`bench cleanup` raised other writers' p99 by 1.47, 2.11 and 1.50 times. Wrong guess: the 2,000 retry loops. They take seven
cores of the generator, but after the deletes, with all of them running, p50 is 0.8 to 1.0 times the baseline.

A profile of the two phases showed the nodes' event loops spending 1.6 cores more in applying commands at 4,500 deletes/s: 40 us
per delete on each of nine replicas, about four times a commit. Most of it is cold RocksDB reads of the entry, the inode and the
extents. Those are needed, so the fix limits their rate while a partition has commits. Three alternating runs on an idle machine:

| `bulk_removal_rate` | p50 ratio | p99 ratio | Deletes/s |
|---|---|---|---|
| No limit | 1.66, 1.64, 1.70 | 1.79, 1.78, 1.27 | 3,846, 5,000, 5,000 |
| 1,000 | 1.49, 1.37, 1.36 | 1.43, 1.22, 1.39 | 2,778, 2,381, 2,632 |

A limit of 500 took 49 s for the deletes, in a run whose latencies were unusable because of other load. Each creation allows one more
removal, so a workload of short-lived files is not limited.

## The client's CPU per write

`bench night --clients 25 --rate 1250`, where a client has one write in flight, costs 553 us per write, from `perf record -g`:

| Part | Share |
|---|---|
| `sendmsg`, 14.4 calls per write | 59%. Delivery over loopback is 47%, and waking the receiving node alone 35% |
| `recv` (14.3 calls) and `epoll_wait` (4.1) | 13% |
| OpenSSL | 10% |
| quorumfs and the generator | 9%; no function has 1% by itself |
| libc, allocator, ISA-L | 7% |

The calls are the protocol's minimum, so the library can gain 16% at most, and nothing was changed. Clients also send empty TCP
acknowledgements: 25% more packets at 50 writes/s per client, and 64% more at 16.

At 512 writes in flight, coalesced stripes are encoded and then copied into their request. Encoding them in place removed ten
allocations and that copy. User time relative to encryption was 5.0 to 5.5 against 5.3 to 5.5 in three alternating runs, so it was
not kept.

## Unknown outcomes with no failed node

The windows kept the throughput, but a step of many new clients still gave `outcome_unknown`. The guesses were that windows
start unlimited and that their target is too high. Both were wrong as the main cause. A temporary trace of every late call
(each attempt with its times), of elections, and of each leader's proposal latency found the real ones, one behind the other.

Three loads were used. Figures are single runs unless several are given.

| Load | Nodes | Step |
|---|---|---|
| Machines | 16 with both roles on 2-core VMs; the queue is in a user-space tunnel | 512 clients, 8,000 or 19,200 writes/s, generated on the nodes' machines |
| Local | 18 on 6 cores; the queue is in the sockets | 400 to 512 clients, 15,000 writes/s |
| Checker | The same with the history checker's recorders, and epochs of 6 s | 512 clients, 12,000 writes/s |

| Cause | Evidence | Change |
|---|---|---|
| A leader applied 256 entries per iteration of its loop, but accepted any number | Round trips of 70 ms, proposals of 1 to 2 s, 8,192 unapplied entries | Apply all that proposals wait for |
| Raft messages and disk completions waited their turn among 500 client connections | Proposals of 300 to 600 ms. With priority 100 to 250 ms; locally 41 unknown against 1,573, and 7,835 writes/s against 4,681 | Input classes |
| Hedges doubled the proposals. A client with 2 calls per second and group still had a mean of 15 ms when calls took 500 | On the machines, 110,298 retries against 10,372 afterwards | One peak latency per client; no hedge while the leader answers |
| Commits shared a connection with shards, and so their queue | Calls of 900 ms beside proposals of 120 ms | A connection and a class of their own |
| A listener accepted 16 connections per pass over all sockets, which took 500 ms | All remaining unknown calls were first contacts | A class for new connections; an unopened connection is no attempt |
| Leaders took general slowness for their own | 2 to 5 transfers in the first 1.5 s, of 130 to 700 ms each | Followers report saturation |
| Commits were sent with 900 ms left when they took 400 | Most unknown calls had under 1.3 s | The reserve includes the peak latency |
| One batch in flight costs up to two round trips | By reasoning; a scenario test shows it | Heartbeats carry entries |

Two election timeouts were also shorter than a loaded round trip, and discarded the responses in flight: that of a repeated
pre-vote, and that of a transfer's target. Their gain under load was not measured separately; each has a scenario test.

### What each change gains

The checker's `overload` scenario with one change switched off, two runs each, while builds used other cores. About 93,000 writes
were attempted in each. 0.2.0 had 6,656 unknown outcomes and 17,452 acknowledged writes in one run. The build preceded the
expiry of the peak latency and its restriction to direct responses.

| Off | `outcome_unknown` in the generators | Acknowledged writes |
|---|---|---|
| Nothing | 0, 0 | 32,636, 25,800 |
| Input classes and short iterations | 606, 2,244 | 30,037, 27,092 |
| The peak latency, with all its uses, and the wait for a silent leader | 440, 481 | 4,079, 11,887 |
| The larger reserve | 120, 14 | 21,045, 24,077 |
| Applying all | 0, 40 | 18,921, 23,561 |
| Saturation reports | 0, 4 | 22,539, 20,422 |
| The wait for the connection | 3, 0 | 25,404, 21,899 |
| Entries in heartbeats | 0, 1 | 27,637, 23,821 |

The last four are within the noise of two runs: with 16 shard connections per iteration instead of 8, the complete build had 4.
Those came from a leader whose iterations took 300 ms for a second, when each node had about a sixth of a core.

On the machines, with an earlier state of these changes, eight runs had no unknown outcome, against 351, 978 and 1,600 in
three runs of 0.2.0.

### Tried and dropped

| Attempt | Result |
|---|---|
| A latency target of 120 or 50 ms for both windows | No unknown outcome on the machines, but 49,000 and 36,000 writes against 55,000. Locally it did not suffice |
| Half or 0.3 of the target for partitions alone | No visible difference once the classes existed |
| Slow start from a window of 4 | 58,629 writes against 65,298, and 75,020 against 93,905, with no unknown outcome in either |
| The leader refuses when its oldest proposal is older than a third of the caller's remaining time | The refused calls were retried on other replicas, and one attempt was always outstanding at the deadline: 521 and 1,234 unknown locally, against 1,573 without it. It was dropped for the classes |
| Election timeouts of three times the largest recent gap between heartbeats | Stopped spurious elections but not transfers. Saturation reports cover both |
| A longer timeout for every candidate | Split votes then cost more: 35 of 1,000 simulated failovers exceeded the reserve, against 12 |
| Mutations before the new leader's first entry is applied | Built and removed without a measurement: a forwarded request arrives with that entry's acknowledgements anyway |
| Marking a connection at its first commit | That commit still waited behind the shards, for over a second. The class now belongs to the method |

### What remained

The two clean runs above were too few. [The independent histories](history-checker.md) of the committed code had no unknown
outcome on separate machines without failures, but 0 to 364 per scenario on one machine, and 17 of 18 runs of `ead9057` violated a
rule. They came in the first two seconds, around elections of a saturated group, and in stalls without an election.

The likely root is the operating point. The storage windows aim at a queue of over 500 ms, so every node's loop is always runnable,
and a leader gets no more processor time than any other node. A commit then takes 400 ms on average, with a tail beyond its 1.3 s.

One experiment supports that. A third window, shared by all partitions of a client, held the mean commit latency at 80 ms (130
to 145 ms for small windows). In that build, a saturated leader also counted its own group as slow, and a new client's first
forwarded response counted in the peak latency; those two alone gave 33 unknown outcomes in one run.

| Scenario | `outcome_unknown` | Acknowledged writes |
|---|---|---|
| `overload` | 0, 0, 0 | 30,944, 25,039, 24,004 |
| `overload_kill_2` | 2, 0 | 25,831, 29,763 |
| `overload_pause_2` | 0, 74 | 34,756, 12,993 |

Five of seven runs passed, with no loss of goodput. It is not committed: as it stands it would throttle every client of a network
whose commits take over 145 ms, and let one slow partition throttle the others. [Reports of saturation](#reports-of-saturation) are the sequel.

### What it costs

Median (range) of three alternating runs of `tools/compare_peers.py --seconds 3` on an idle VM:

| Workload | 0.2.0 | `edc4414` |
|---|---|---|
| 1 writer, p50 ms | 2.28 (2.15-2.34) | 2.21 (2.15-2.24) |
| The same, p99 ms in pause cycles | 3.46 (3.00-3.82) | 3.36 (3.33-3.36) |
| 64 writers, writes/s | 10,370 (8,914-11,020) | 10,862 (9,682-11,059) |
| Creates/s | 3,786 (3,661-3,797) | 3,648 (3,169-3,724) |
| 512 in flight, writes/s | 33,363 (31,135-33,624) | 30,484 (30,151-33,258) |
| One log, appends/s | 52,893 (50,541-56,530) | 52,063 (40,707-55,591) |
| 4 MiB, 1 and 8 writers, MB/s | 191 (190-212), 580 (555-622) | 210 (202-216), 614 (587-649) |

A node with both roles has a further connection per client that commits there. A cold start under overload acknowledges fewer
writes in its first 3 to 5 s. While three voters are saturated, a dead leader is replaced after 300 to 450 ms instead of 60 to 90.

A rolling upgrade from 0.2.0 under clients of both versions failed no write. A repeat of the 150-node run was planned, but the machines could not be started.

### On 30 storage machines

One run each of commit `edc4414`, and of 0.2.0 on the same machines. The metadata nodes are confined to one core, and
1,520 new clients offer 40,000 writes/s from the first second (`--rate 5000 --clients 190 --warmup 0 --duration 20`).

| Version | Seconds | Acknowledged writes/s | MB/s | p99 ms | Refused | `outcome_unknown` |
|---|---|---|---|---|---|---|
| 0.2.0 | 0 to 5 | 6,844 | 13 | 4,162 | 103,375 | 5,112 |
| `edc4414` | 0 to 5 | 2,478 | 12 | 1,745 | 135,987 | 0 |
| 0.2.0 | 5 to 20 | 8,829 | 99 | 1,335 | 328,202 | 355 |
| `edc4414` | 5 to 20 | 9,132 | 123 | 967 | 318,951 | 0 |

The p99 includes the wait for a file's creation; no write call of `edc4414` took over 1.3 s. It acknowledges fewer writes
while the clients connect, because handshakes and creations go ahead of shards.

The ramp of [the fleet runs](../experiments/fleet-figures-up-to-0.4.0.md#the-peak), continued to 850 writes/s per node, had no failure up to 583. It reached 809 per node
with 1.3% refused and no `outcome_unknown`. These machines were not those of that table, so the rates do not compare.

## Reports of saturation

The goal was to pass the checker's three overload scenarios. A run offers about 90,000 writes in 10 s. Machines differed by a factor of
two to four in what the six cores could acknowledge, and slower ones failed more often, so only figures within a table compare.

A repeat of the 80 ms shared window alone gave 0 to 399 unknown outcomes per run, so the seven runs above had been lucky. Traces of
every slow call and every slow iteration showed why. The kernel balances poorly within six cores: one core had up to 19 runnable
threads, a leader got a tenth of a core, and an iteration of 15 to 40 ms of processor time took 200 to 450 ms. In the first 3 s, TLS
handshakes take about 30% of the nodes' time.

### The client's side

| Change | Evidence |
|---|---|
| A flag in responses, and a quarter of the latency target while it is set | Latency alone cannot tell a queue from a slow network. A trigger on the delay was not needed on separate machines |
| The first hedge after 400 ms while saturated | Hedges are forwarded to the same slow leader. Without any, slow calls fell from about 400 to 60. With 400 ms, 12 of 12 runs passed, against 2 of 4 |
| A cut of the windows when saturation begins | Without it, 1 of 18 and 1 of 6 runs failed. With it, the smallest margin to the deadline was 543 ms in 6 runs |
| One log entry for all attempts of a commit | Not measured alone; a scenario test counts the entries |

| Tried and dropped | Result |
|---|---|
| An eighth of the target for commits | Below the latency floor of a slow machine, so windows stayed at their minimum after the overload and violated `availability`. On 16 machines at 4,000 writes/s, 4,682 refusals against 2,275 |
| Half of the target for commits | 32 to 73 unknown outcomes in 3 of 4 runs |
| A window of at most one more than the writes in flight | 3,000 to 15,000 acknowledged writes |
| Longer waits for a window, and CoDel | No fewer early refusals |
| Lower scheduling priority for worker threads | No gain |
| A window for creations (`9318f38`, removed in `6096bb5`) | Creations were 60% of the log entries, but the window only delayed them: all still succeeded. 4 of 4 runs passed with and without it; on a slower machine it had 5,875 and 7,233 writes against 7,933 |

A review found that 16 concurrent calls spent their shared probes on the same paused voter, with no overload at all. An attempt now makes
its node suspected before its call ends. [A second review](../reviews/safety-review.md) found four more defects of timing.

### Storage machines must not report it

On 30 one-core storage machines with separate metadata machines, `6096bb5` against `779ef9b`, one run each:

| Load | `779ef9b` | `6096bb5` |
|---|---|---|
| A ramp to 730 writes/s per node, about a million writes | 188 refused | 10,608 refused |
| 1,520 new clients at 40,000 writes/s for 15 s | 351,028 refused | 403,855 refused |

Neither had an unknown outcome, so the short queue there was pure cost. Its purpose is to leave processor time to a leader in the same
process, so only nodes with replicas set the flag now. The runs' full reports were lost, and only these totals were kept.

### The last unknown outcomes

On a slower machine, `6096bb5` still failed 2 of 9 runs, with 4 and 11 unknown outcomes; `779ef9b` had 95 in one run. To get more
failures per hour, the runs below were made two at a time on 16 cores each, where the nodes acknowledged only 2 to 11% of the writes.

| Build | Runs with an unknown outcome | Commits of over 450 ms on the leader, median per run | What the traces showed |
|---|---|---|---|
| Before | 3 of 12 | 13 | Most commits had waited 400 ms for a connection to the leader, and then went through a follower with the rest |
| Smaller shares in slow iterations, alone | 4 of 12 | 0 | The leader was fast again, but connections opened later still |
| A send deadline, alone | 2 of 6 | 26 | Only leaders that took over 1.1 s |
| A send deadline and a reserve of 1.3 s | 3 of 18 | 20 | The same. Two of the three, during a build, show only in the trace and violated no rule |
| All three | 0 of 12 | 1 | The smallest margin was 91 ms |

Each change alone gained nothing measurable, because each leaves one of two causes. Twelve runs were again too few:
[the independent check](history-checker.md#after-the-reports-of-saturation) failed 7 of 18 while the host was slower still. It also found that a
backlog at the smallest share never ended (`29c1fb2`). The six runs after that fix passed, but 2 of 18 later ones, two at a time, did not.

### The price

Median (range) of three alternating runs on an idle VM. The overload rows are in `docs/performance.md`: 11% fewer writes, with p99 at
553 ms instead of 881.

| Workload | `779ef9b` | `29c1fb2` |
|---|---|---|
| 1 writer, p50 ms | 2.34 (2.18-2.47) | 2.31 (2.15-2.41) |
| The same, p99 ms in pause cycles | 3.65 (3.52-3.78) | 3.56 (3.26-3.59) |
| 64 writers, writes/s | 9,841 (7,675-10,682) | 10,505 (9,884-10,720) |
| Creates/s | 3,528 (3,477-3,593) | 3,453 (3,446-3,594) |
| 512 in flight, writes/s | 29,364 (29,284-30,466) | 28,300 (26,731-31,102) |
| One log, appends/s | 54,424 (43,414-56,386) | 49,652 (43,757-55,045) |
| 4 MiB, 1 and 8 writers, MB/s | 207 (184-210), 559 (535-622) | 201 (196-201), 574 (568-583) |

A rolling upgrade from `779ef9b` under clients of both versions failed no write, and 300 simulation seeds from 42000 passed.

Many clients pay more. With 400 clients on six cores and an eighth of the target, refusals began at 3,000 writes/s instead of 4,000, and
goodput stayed at 4,400 where it had reached 6,600. On 16 machines with both roles, 4,000 writes/s from 512 clients had 2,275 refusals
instead of 178. No promise is traded for speed, so this was accepted.

### What remained of it

The scenarios fail far less often (17 of 18 runs before), but they do not pass reliably, and the flood of 512 new clients now gets a
third of the acknowledged writes. Three causes are open.

| Symptom | What is known | Next step |
|---|---|---|
| Low goodput, and `starvation` | In a starved run, 430 creations succeeded every second beside 100 to 200 writes. Only writes give way, so shards still took 550 ms, and the larger reserve leaves them 475 to 600. A timeout opens the storage circuit breaker for up to 8 s, and the window then falls to its minimum | Refuse creations too. A window for them that waits at most 0.44 s gave 4,143 to 6,800 writes against 1,828 to 4,122 in six alternating runs, but unknown outcomes in two runs against one. It was not committed, because it lets `open` fail and had no independent check |
| Unknown outcomes in the first two seconds | 60 of 63. In one traced run, no slow commit had over 1 s to spend, so those writes probably began before their client had seen a flag. In another, two commits had 1.4 s and their leader handled none slowly, so all attempts probably waited behind the reduced shares | Apply the larger reserve when the commit is sent, and give commits a class apart from creations and lookups |
| Refusals 9 to 15 s after an overload of separate machines | They coincide with transfers of leadership and writes of up to 0.63 s, on metadata nodes that were still confined to one core. The regular target of 350 ms would refuse at that latency too | Find why those leaders were slow |

## Commits ahead of requests

A trace joined each commit's attempts on the client with its arrival and end on the leader. The slowest commits had waited 760 to
1,060 ms **in the leader's socket**, and were then handled in 60 ms. The reduced share of 6 connections per iteration had made iterations short, but
500 connections were ready with lookups and creations. A class per connection cannot help, because one connection carries all three. So the node
now reads those connections promptly and queues the requests that can wait.

Ordinary runs failed too rarely to compare anything. A real-time process that spun for a fixed part of each millisecond on each of the nodes' six
cores made a slow host on demand. "Stolen" below is that part. At 30%, `41cc477` collapsed: 186 to 349 acknowledged writes of 85,000. At 45%, the
background load alone saturates the nodes, and neither it nor the first change passed any of six runs. Runs were made two at a time, on 16 cores each.

### Each change

| Stolen | Build, cumulative | Runs | With a violation | Acknowledged writes | Smallest margin of a commit, ms |
|---|---|---|---|---|---|
| 0 | `41cc477` | 6 | 0 | 9,525-14,428 | 196 |
| 0 | Deferred requests | 6 | 0 | 9,443-13,636 | 655 |
| 30% | `41cc477` | 2 | 2 | 186-349 | 0 |
| 30% | Deferred requests | 2 | 2 | 101-244 | 0 |
| 30% | Late hedges of deferred requests; urgent openings of segments | 2 | 2 | 296-1,767 | 193 |
| 30% | Paced probes | 16 | 2 | 2,414-6,211 | 438 |
| 33% | Slices with a time limit; the changes of directory leases | 8 | 1 | 1,199-4,690 | 84 |
| 33% | Openings deferred again; the reserve checked at the commit; backfill checks that yield; a write as the probe | 12 | 3 | 2,119-5,908 | 0 in one run, otherwise 245 |
| 30% | `8a566b9` | 6 | 3 | 1,850-2,756 | Not traced |

Deferral alone fixed the tail but not the collapse, which was amplification. Counts of requests per second in a collapsed run:

| Request | Needed | Received | Cause |
|---|---|---|---|
| Creations | 430 | 2,000-6,000 | Hedges to followers, which forwarded them |
| Openings of segments | About 350 | 1,500-2,900 | Hedges to four partitions and their followers, and a timeout shorter than the queue |
| Shards | 0, as no write was admitted | 6,000-11,000 | 512 circuit breakers, each with a 14-shard probe per second, and probes of slow nodes |

At 20%, goodput is that of the slow hosts of [the earlier check](history-checker.md#after-the-reports-of-saturation). `41cc477` failed one of two runs there, with 170 acknowledged
writes and 3 unknown outcomes. `8a566b9` acknowledged 1,813 to 7,073 with no unknown outcome, but **failed 3 of 12 runs**: one refusal 0.8 s before an overload, one 1.5 s after
the time for recovery, and three clients starved for 10.4 to 14.2 s with two nodes paused. The starvation was not traced. So the scenarios would probably still fail at times on such a host.

The last row of the first table has no unknown outcome and no starvation. Its violations are 16 refusals, either 4 s before the
overload while its clients connected, or within 2.7 s after the time for recovery.

### Tried and dropped

| Variant | Result |
|---|---|
| Half instead of a quarter of the latency target | 4,042-8,180 writes against 2,802-5,003, but one starvation and a margin of 9 ms in 6 runs |
| The same for the window of all partitions only, without its cut | No more writes, and violations in 4 of 12 runs against 3 |
| 24 instead of 8 connections for shards; 16 instead of 48 deferred; both | Violations in 3, 1 and 1 of 4 runs, against 0 |
| Urgent openings of segments | 128 of them probably made the first iteration of a backlog 25 ms long, which was 380 ms at a thirteenth of a core. The followers then elected another leader. Runs with and without did not differ clearly |
| Backfill checks as deferred items | They prolonged backlogs, so the background load alone counted as saturation: refusals outside the overload in 6 of 12 runs |

A review by a model that had not written the code gave the simulator a deferral delay, and found four requests whose timeouts
were shorter than the queue: lock renewals, aborts, heartbeats and transaction branches. They are urgent now. It also showed the cost of late hedges:
with two stopped nodes in a saturated cluster, 6 of 16 seeds refused 3 to 16 writes, against none with early hedges. Those errors are
definite, and the amplification was worse, so that stays.

`ReportsOfStorageNodesShortenTheirQueue` failed after these changes. It also failed for about half of 16 seeds of the old code: its
reference run moved the leader to an overloaded node, and left its queues to the second run. It now has absolute limits. The review
confirmed that it fails for each of three reverts of the mechanism, and raised its floor of writes.

### What deferral costs

Median (range) of three alternating runs on an idle VM. The first four rows are of `e9deb17`, which parsed each commit twice during a backlog and had
44,155 appends/s to one log against 49,339. The host delayed its runs four times as long.

| Workload | `41cc477` | `8a566b9` |
|---|---|---|
| 1 writer, p50 ms | 2.41 (2.34-2.70) | 2.51 (2.38-2.61) |
| The same, p99 ms in pause cycles | 3.72 (3.59-4.01) | 3.78 (3.46-3.92) |
| 64 writers, writes/s | 10,101 (7,026-10,101) | 9,441 (8,966-10,012) |
| 4 MiB, 1 and 8 writers, MB/s | 199 (198-217), 583 (549-621) | 182 (177-206), 564 (529-599) |
| Creates/s | 3,473 (3,453-3,505) | 3,589 (3,492-3,753) |
| 512 in flight, writes/s | 29,353 (28,400-33,121) | 29,237 (27,333-30,175) |
| One log, appends/s | 50,853 (50,843-52,358) | 50,146 (49,364-52,285) |
| 20,000 writes/s offered to 8 cores, p99 ms | 233 (207-238) | **369 (326-414)** |
| The same, refused | 0-0.01% | **1.1% (0.3-1.8)** |
| 40,000 offered, writes/s | 27,867 (25,819-30,413) | 26,855 (26,841-27,155) |
| The same, p99 ms | 516 (471-561) | **598 (590-598)** |

The loss at the edge of capacity is real, and its cause is not known. A guess is that deferred requests prolong backlogs, so nodes report saturation earlier.
A busier machine showed no difference between the two commits, nor without the time limit of slices, the faster reduction of shares or the slower probes.

### What remains

| Symptom | What is known | Next step |
|---|---|---|
| 3 unknown outcomes in one of the last 18 runs with stolen time | A leader was paused in the third second. The clients had no connection to another voter, and handshakes waited 700 ms behind those of shard connections | Send such a hedge over an open shard connection |
| Starvation for up to 14 s | In earlier traces, the window was at its minimum, and each rare turn got only 8 to 11 shards in time | Avoid saturated leaders when placing segments |
| A few refusals at a sustainable load | A brief saturation cuts a window to 2, and a write then waits only 118 to 230 ms | Tell a brief saturation from a lasting one, without losing the cut at the start of a flood |
| Refusals 9 to 15 s after an overload of separate machines | Probably the same. These changes have not run on separate machines | Repeat that history |
| Deferred requests run after their deadline, and share the memory limit of commits | Suspected in the review. It needs about 130,000 deferred mutations | Drop them at their deadline |
