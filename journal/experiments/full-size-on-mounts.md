# Where the time goes at full size, on mounts (0.7.0)

**Question.** Where does the night's time go when all 3,000 clients are mounts, as in the studio, and what fails first? Earlier full-size runs had 120 mounts. One host lacks the ports and processors for 3,000.

**Answer.** With 1% of the nodes slow, p99 is 142 ms on the median generator: **7.9 times the floor's 18 ms**. Slow nodes add nothing, and the shard round is near the floor. The commit's tail is the product's own, and the kernel's queue of appends doubles it.
A job start fails 12,000 writes, and 58% of the readers of one texture get `EIO`.

This is one run of `39b0ce9b` with default settings, plus a patch that records both rounds of every 16th write. It cost 437 core-hours.

| Role | Machines x cores | On each |
|---|---|---|
| Storage | 200 x 3 | 3 nodes, as one rack |
| Metadata | 90 x 4 | 1 node. There are 80 partitions |
| Generator | 200 x 5 | 15 mounts, each with its own load process |

The machines are virtual, with an idle round trip of 2 ms and an MTU of 60,000. Their packets pass through a tunnel on their own cores. Steal averaged 0.5 to 1.3% in the healthy phase. Speeds differ between runs, so compare only with a floor on the same machines.

## Requests

The limit is the floor program, now `night_floor`, on the same machines: the same sizes and two durable rounds, without coding, encryption, files or a queue per file. Times are in ms. Unless a row says otherwise, mounts offer 150,000 writes/s.

| Phase | Write p50 / p99 | p99 of the median, 90% and last generator | Shards p50 / p99 | Commit p50 / p99 | Creation p50 | Failed writes |
|---|---|---|---|---|---|---|
| **Limit**, 14 s | **10.7** | **18**, 24, 224 | 4.9 | About 5.8 | | 0 |
| All jobs start, 10 s | 30 / 1,835 | 1,778, 1,950, 2,089 | 8.7 / 25 | 16 / 99 | 303 | **12,012** |
| Healthy, 20 s | 22 / 168 | 162, 214, 346 | 7.2 / 17 | 12 / 71 | 164 | 84 |
| **1% of the nodes slow**, 20 s | **22 / 160** | **142**, 180, 420 | 7.1 / 21 | 12 / 65 | 98 | 0 |
| Cleanup, 15 s | 22 / 131 | 116, 150, 506 | 7.0 / 18 | 13 / 62 | 164 | 0 |
| A storage and a metadata machine are silent, 15 s | 22 / 184 | 171, 218, 2,654 | 6.9 / 15 | 12 / 67 | 92 | 2,442 |
| While earlier logs are merged, 15 s | 30 / 410 | 373, 737, 1,106 | 7.9 / 18 | 19 / 108 | 209 | 2,100 |
| The same, and all mounts read one 16 MiB file, 30 s | 37 / 655 | 606, 1,155, 1,483 | 9.0 / 26 | 23 / 144 | 983 | **17,739**, and 644 creations |
| Library, 300,000/s, 10 s | 44 / 139 | 133, 154, 215 | 22 / 53 | 21 / 108 | 209 | 0 |
| The same with the silent machines, 8 s | 48 / 176 | 172, 204, 289 | 21 / 53 | 24 / 141 | 352 | 138 |
| Library, 450,000/s offered and 417,000 acknowledged, 10 s | 92 / 623 | 602, 676, 746 | 40 / 90 | 46 / 375 | 1,212 | 115,551, all definite |

The two rounds together have a p99 of 76 ms with slow nodes. The rest of the 160 passes before the client's write starts: the kernel gives a mount one append of a file at a time, and each log gets 9 per second.
The longest write took 4.0 s. One write and 443 creations had an unknown outcome, all in the two phases with merging. The first night's 427,778 files (161 GB) were read back, with no wrong byte. The later phases' files were not.

## Phases with an end

| Work | Limit, s | Half, 90% and the last had finished, s | Why the last were last |
|---|---|---|---|
| 50,000 deletes under 2,000 writers | 0.7: the kernel serializes a directory's 125 deletes, at one commit of the floor each | 5, 7, 15, in whole seconds | Not found. A delete took 197 ms at p50, including the wait for its directory |
| 3,000 reads of one 16 MiB file | 0.7: 50 GB from 200 machines, at the 383 MB/s that the busiest sent. 13 from ten machines | 40, 43, 45 for the 1,247 that succeeded. **1,753 got `EIO`** | All waited for the same 14 nodes. Generators received 137 GB in the first 30 s |

## What the machines did in the healthy phase

Cells are cores per machine. *Other* is mostly the tunnel, and is as large under the floor program.

| Role | Own code | Its system calls | Other | Idle | Waiting for a core | Disk busy | CPU per write, us: product; floor |
|---|---|---|---|---|---|---|---|
| Storage | 0.20 | 0.25 | 1.43 | 1.06 | 0.59 | 25% | 611; 325 |
| Metadata | 0.62 | 0.31 | 1.51 | 1.54 | 0.85 | 18% | 555; 105 |
| Mounts | 0.44 | 0.51 | 1.31 | 2.51 | 0.85 | | 1,274; 288 |

No role is saturated, so **the time is waiting, and the coordination must change**. The library takes 628 us per write. While logs are merged, metadata takes 950.

- The commit is the larger part in 95 to 100% of the slowest 1% of writes. Those are spread over all generators and many partitions.
- There are **7 elections per second** without a fault. Every 5 s, each leader probed about 550 storage nodes at once on its commit loop, and its followers deposed it for the delay. A partition's slow seconds have that period, and a node's elections do not follow its steal time (r = 0.07, 90 nodes).
- Leaders get 222,000 `update_session` and 35,000 `wait_for_leader` calls per second, beside 151,000 commits. Half of all creations spill.
- All 2,442 failures beside the silent machines were on one generator, which had lost 34 to 55% of its time to other tenants. Its mounts refused queued appends.
- At 450,000 writes/s, the commit is the larger part in all of the slowest writes, and metadata machines have 0.9 idle cores.

## A tenth of the size

With 12 mounts per 4-core generator and 9% steal, the library's p99 was 57 ms on the median generator against the floor's 69, and that of mounts 90 to 510. 300 readers of the texture took 15 s, and received 9 times its bytes.
With 25 mounts per generator and one load process for all of them, **the rate collapsed** to 4,600 of 15,000 writes/s, and then 2,100, while no node was saturated. The generators gave no report.
On one host at a similar latency, a mount took 2.2 to 2.8 ms of CPU per write, about 40% of it in searches of `/proc` for queued appends.

## Repeating it

The run used a driver of its own, with a wall-clock schedule. [The fleet procedure](../../docs/fleet-procedure.md) has since got its layout, phases and accounting.
A tenth of the size costs about 20 core-hours. The driver connected to every node's machine every 20 s, because that test network delays the first packet to a peer.
