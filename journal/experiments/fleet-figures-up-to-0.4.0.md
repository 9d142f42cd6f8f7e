# Fleet figures up to 0.4.0

On 30 one-core storage machines, the night's load has a write p99 of [28 ms](#latency-30-storage-nodes), which is below that of a minimal
one-round program over TCP. No run that was read back had a lost, wrong or resurrected byte.

**The runs on 30 storage nodes are of 0.4.0, with write leases and read leases on files.** The runs on 150 and 400 nodes are of 0.2.0. The design size of 600 nodes and 3,000 clients
has been run only with 0.1.0, which [missed its targets there](../experiments/fleet-runs.md).

## Machines and method

[`tools/run_fleet.py`](../../docs/fleet-procedure.md) runs these phases on a list of hosts.

Storage nodes have one core; metadata nodes and load generators have four. All are AMD EPYC virtual machines on
shared hosts, and packets pass through a user-space tunnel on the machine's own cores. The idle round trip is 2 to
3 ms. The figures of the next three sections are from one run of 0.2.0, with TLS and default settings.

| Storage nodes | Metadata nodes | Partitions | Generators | Clients |
|---|---|---|---|---|
| 30 | 9 | 4 | 8 | 152 |
| 150 | 24 | 20 | 38 | 760 |
| 400 | 56 | 48 | 100 | 2,000 |

```sh
quorumfs cluster init hosts.txt site --set allow_fault_injection=true
# On each generator. The ramp has --rate 867 --ramp 26.7 --duration 70.
quorumfs bench night --start-at "$start" --root /night --rate 1000 --clients 20 --threads 3 --directories 1000 \
    --warmup 15 --duration 100 --report report.json --manifest files --verify-later --no-metrics
# On one more machine, for the second and third phase.
quorumfs bench night --start-at "$((start + 25))" --rate 1 --clients 1 --warmup 0 --duration 25 --slow-percent 1
quorumfs bench cleanup --start-at "$((start + 52))" --rate 100 --deleters 256 --directories 200 --warmup 0 --duration 3
quorumfs bench merge reports/*.json --phase healthy:0:25 --phase slow:25:50 --json > merged.json
tools/plot_latency.py merged.json > latency.svg
quorumfs backfill wait      # Then cut the power of four more nodes.
quorumfs bench verify files
```

## The night's phases

400 storage nodes, with 100,000 writes/s and 1.3 GB/s offered, open loop:

![Write latency through the phases](fleet-phases.svg)

| Phase, 25 s each | Acknowledged writes/s | p50 ms | p99 ms | p99.9 ms | Slowest, ms | Refused, of 2.5 million |
|---|---|---|---|---|---|---|
| Healthy | 98,706 | 79 | 237 | 469 | 1,088 | 8 |
| 1% of nodes delayed by 0.1 to 2 s | 98,881 | 81 | 245 | 461 | 1,027 | 18 |
| 50,000 deletes under 2,000 writers | 99,013 | 85 | 274 | 553 | 1,127 | 29 |
| A metadata and a storage node killed | 98,750 | 80 | 222 | 387 | 852 | 0 |

Two generators had all the refusals. Another 0.3% of the writes go to files that the load deletes, and get `file_gone`.
The deletes took 13 s. In the warm-up, where all clients start at the full rate, 2,075 writes were refused and one had
`outcome_unknown`.

The oldest debt was below 6 s while all nodes were alive. `backfill wait`, 36 s after the kills, took 1.7 s. Then four
nodes of one segment lost power, and all 372,821 files (140 GB) were read back in 22 s, with no refused write visible.

On 150 nodes no write failed in these phases, and p99 was 227, 199, 189 and 195 ms.

## The peak

A ramp in steps of 10 s. Cells are acknowledged writes/s per storage node, and the share that failed. The 400 nodes
still lacked the six lost above.

| Offered per node | 30 nodes | 150 nodes | 400 nodes | 400 nodes: writes/s | p99 ms | `outcome_unknown` |
|---|---|---|---|---|---|---|
| 250 | 249, none | 244, none | 245, one write | 97,928 | 299 | 0 |
| 317 | 313, none | 310, none | 310, 0.03% | 123,946 | 442 | 0 |
| 383 | 375, none | 374, 0.005% | 372, 0.4% | 148,834 | 537 | 0.11% |
| 450 | 442, none | 436, 0.2% | 433, 1.1% | 173,179 | 664 | 0.002% |
| 517 | 499, 0.4% | 492, 1.3% | 470, 3.9% | 187,955 | 1,090 | 0.11% |
| 583 | 545, 3.0% | 526, 4.9% | 501, 8.4% | 200,446 | 1,106 | 0.24% |
| 650 | 618, 2.2% | 574, 6.3% | 553, 8.2% | 221,269 | 930 | 0.23% |

The highest rate per node is 93% of the smallest cluster's at 150 nodes and 89% at 400, against a target of 85%.
Failures begin earlier in a larger cluster: the last step without any is 70% at 150 nodes. The slowest answer came
1.96 s after its intended start. The smaller clusters had no `outcome_unknown`.

## What limits it

- **The storage machines' packet rate.** At 250 writes/s they are 93% busy, a quarter of that time is taken by the
  host, and the node process uses 16 to 20% of the core. A server that only echoes the same requests leaves them 55% busy
  and answers in 5 ms. So the latencies above are mostly queueing on these machines, and do not predict real hardware.
- **The metadata nodes' event loops.** Every commit is applied on nine replicas. At 37,000 commands/s per node, a
  profiled loop was 73% busy, half of that in applying them.
- **The parent of many busy directories.** Its partition's leader answers a lookup per client, directory and second.
  This load creates each file in one of 1,000 sibling directories, so those lookups grow with the rate of new files.
  The busiest metadata node had three times the mean packet rate at 188,000 writes/s; it was not profiled.

## Latency: 30 storage nodes

The cluster has 9 two-core metadata nodes, 8 generators with 160 clients, an MTU of 60,000 and default settings. A run is `bench night` on a new
cluster, for 12 s after a warm-up. The floor is a minimal program that sends one round of shards over TCP, and stores nothing readable. It, this version and
0.3.0 alternated on the same machines. Cells are p50 / p99 in ms, as ranges over three runs.

| Writes/s | quorumfs | Floor | 0.3.0 |
|---|---|---|---|
| 800 | 4.2-4.4 / 10-16 | 3.7-4.0 / 6.3-7.8 | 10-12 / 20-44 |
| 7,500 | 12-13 / 27-29 | 14-18 / 41-43 | 45 / 89 (one run) |
| 7,500, one node slow | 12-14 / 31-35 | | 49-54 / 87-113 |
| 7,500 from 1,520 new clients, seconds 5 to 35 | p99 43-57 | | |
| 15,000 | 34-36 / 76-94 | 39 / 63-67 | |
| 27,000, without a warm-up | 58-59 / 192-201 | | |

These latencies benefit from the large MTU, and from [journal pacing](../../docs/design/storage.md#writes), which machines with 8 or more cores do not use.
The only failures were in one run with 1,520 clients, where 17 appends waited over 2 s for the creation of their logs.
At 7,500 writes/s, a write takes 0.08 log entries and 1.2 to 1.3 ms of processor time in the client and all nodes; in 0.3.0 it takes 1.04 and 1.8 ms.

| Event, with no failed write | Before, ms | During, ms |
|---|---|---|
| A leader and a storage node are killed at 7,500/s: p99.9 over 3 s | 31-36 | 35-61 |
| Two storage nodes are lost at 15,000/s and their fragments are rebuilt, with `dead_timeout_ms=10000`: p99 over 10 s | 88-116 | 171-270 |
| Minutes 8 to 12 at 7,500/s, with merging and scrubs, against the first: p99 (one run) | 29 | 42 |

## Offered load: 30 storage nodes

Each row is one 12 s run on another such cluster, in which all clients start at once at the full rate.

![Acknowledged writes and p99 against the offered load](offered-load.svg)

| Clients | Offered writes/s | Acknowledged writes/s | p99 ms | Refused | `outcome_unknown` | Longest gap of a client, s |
|---|---|---|---|---|---|---|
| 160 | 7,500 | 7,483 | 47 | 0 | 0 | 0.3 |
| 160 | 45,000 | 44,084 | 241 | 0 | 0 | 0.4 |
| 160 | 72,000 | 65,522 | 700 | 23,945 | 0 | 0.5 |
| 160 | 144,000 | 105,412 | 877 | 178,030 | **271** | 0.7 |
| 480 | 15,000 | 14,654 | 334 | 0 | 0 | 0.6 |
| 480 | 20,000 | 19,122 | 631 | 93 | 0 | 1.2 |
| 480 | 40,000 | 24,187 | 1,122 | 109,876 | 0 | **5.3** |
| 480 | 80,000 | 30,936 | 1,171 | 397,234 | 0 | **4.3** |

No write took over 2 s. Goodput rises beyond the first refusals because a client's waiting writes share requests. In the deepest overloads,
creations fail too. One further run with 480 clients at 60,000 writes/s had **2,437** unknown outcomes.

| In an overload | 160 clients, 90,000 writes/s | 480 clients, 60,000 writes/s |
|---|---|---|
| A leader and a storage node are killed: `outcome_unknown` | **1** | **183** |
| Both are paused | **88** | 0 |
| Failed writes of 8 light clients | 0 | **23** |
| The load drops to 7,500: the last refusal, s later | 2 | **7** |

## Slow nodes: 100 storage nodes at light load

Commit `98a7ab8`, 9 two-core metadata nodes, default settings. Slow nodes are delayed by 100 ms to 2 s and
change every 3 s. A cell is healthy, then slow, in ms. Healthy p99 itself varied from 18 to 37 ms between
cases, and p99.9 rests on nine writes.

```sh
quorumfs bench stragglers --rate 600 --clients 16 --rounds 1 --duration 15 --slow-percent 5 [--defences LIST]
```

| Slow | Defences | Write p99 | Write p99.9 | Read p99 | Refused writes |
|---|---|---|---|---|---|
| 1% | None: wait for all 14 | 34, 651 | 61, 655 | 28, 26 | 294 |
| 1% | All | 33, 39 | 41, 59 | 35, 48 | 0 |
| 5% | Quorum | 21, 909 | 26, 913 | 40, 416 | 0 |
| 5% | Quorum, avoidance | 18, 47 | 24, 137 | 27, 416 | 0 |
| 5% | Quorum, hedging | 37, 83 | 50, 204 | 41, 45 | 0 |
| 5% | All | 35, 32 | 45, 41 | 36, 36 | 0 |

[The journal](../decisions/stragglers.md) has repeated runs with 100 nodes on one machine, a dead node included.

## Backfill: 30 storage nodes for 20 minutes

Commit `5e250e7`, 9 metadata nodes, 152 clients. `bench backfill` ran for 20 minutes at 7,500 writes/s
(250 per node) and read every file back as it went. One node was slow at all times, 226 clients crashed,
and one node was killed for good after 4 minutes.

| Minutes | Write p50 ms | p99 ms | Refused | Most debt | Oldest debt |
|---|---|---|---|---|---|
| 0 to 4, all nodes alive | 74 | 188 | 0 | 0.6 GB, at the kill | 8 s |
| 4 to 12 | 79 | 430 | 41 of 3.6 million | 1.2 GB | 144 s |
| 12 to 20 | 88 | 200 | 0 | 5 MB | 9 s |

113 GB were verified with no failure. A generator with 38 clients grew from 413 MB at 8 minutes to 454 MB
at 20.
