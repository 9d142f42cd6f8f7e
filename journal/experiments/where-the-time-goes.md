# Where the time goes

**This is not the full size.** No fleet was available, so it is one run of `0a7ca167` on one otherwise idle virtual machine: 32 vCPUs (Intel Xeon), one virtio disk with ext4, and loopback.
It has a tenth of the studio: 60 nodes, 8 partitions, and 300 clients in 20 processes. The cleanup has its full size. Every phase ran once, for seconds, so none includes an epoch or compaction.

**The machine carries 15,000 writes/s and refuses at 22,500. Its limit is 81,000, so the night is 3.6 to 5.4 times slower than the limit.**
Nodes mostly wait for the shared disk. Without the disk, CPU time per write ends the ramp at about 27,000. Tails are short. No verification failed.

## The table

The night ran at 10,707 writes/s, three quarters of the ramp's best. Its load is open loop, so the arrivals bound its duration from below; *hardware alone* is the least time for the same work.

| | Healthy night | One slow node | Cleanup beside the night | Backfill after the slow node | Backfill of 2 paused nodes of 14 | Job start | Overload, 22,500/s |
|---|---|---|---|---|---|---|---|
| Work | 85,123 writes, 1.16 GB | 84,813 writes, 1.13 GB | 50,000 deletes, 2,000 writers | None was left | 133 MB rebuilt | 250 mounts, 4 MB each | 88,646 writes, 1.15 GB |
| **Duration, s** | **8.12** | **8.19** | **7.06** | **0.3** | **2.47** | **2.28** | **6.36** |
| Limit: arrivals, s | 8 | 8 | | | | 1 | 4 |
| Limit: hardware alone, s | 1.09 | 1.06 | 0.33 | | 0.53 | 0.94 | 1.08 |
| Half of the machines had finished, s | 8.08 | 8.14 | 6.40 | | 2.47 | 1.78 | 6.26 |
| 90% | 8.11 | 8.17 | 6.89 | | 2.47 | 2.26 | 6.33 |
| The last | 8.12 | 8.19 | 7.06 | | 2.47 | 2.28 | 6.36 |
| Write p50 / p99, ms | 16 / 33 | 24 / 51 | 51 / 463 | | | Frame: 875 / 1,426 | 163 / 975 |
| Other requests, p50 / p99, ms | Create: 12 / 35 | Create: 19 / 116 | Delete: 75 / 184 | | | New log: 228 / 439 | Create: 126 / 432 |
| Refused writes | 0 | 0 | 0 | | | 0 | 1,239 |
| **A node, up to the 90%:** computing, % | 18 | 19 | 30 | | 28 | 13 | 25 |
| Sending and receiving | 3 | 3 | 3 | | 3 | 1 | 2 |
| Waiting for a CPU | 25 | 29 | 64 | | 1 | 25 | 46 |
| On disk | 93 | 94 | 81 | | 31 | 79 | 98 |
| **A client process:** computing, % | 17 | 20 | 21 | | | 1.5 | 24 |
| Sending and receiving | 4 | 5 | 5 | | | 0.2 | 6 |
| Waiting for a CPU | 40 | 47 | 167 | | | 0.7 | 49 |
| Waiting for answers or arrivals | 38 | 29 | | | | 98 | 21 |
| CPUs busy / disk busy, % | 55 / 100 | 56 / 100 | 79 / 100 | | 17 / 55 | 42 / 95 | 70 / 100 |
| CPU steal, % | 0.2 | 1.9 | 0.2 | 0.7 | 0.1 | 0.5 | 3.3 |

Shares are of one CPU, and those of a process with several threads overlap. Writes to deleted files are not counted as refused.
The slow node changed every 2 s, with a delay of 100 ms to 2 s. The disk was also slower in that phase (77,000 requests/s against 98,000), so one run cannot attribute its higher latency.

### How the limits were counted

| Measured floor | Value | Per mean write of 13.1 KB, which is 18.3 KB with parity |
|---|---|---|
| Disk: 16 threads overwrite 1 MiB with `O_DIRECT` and `O_DSYNC` | 1,492 MB/s | 12.3 us: **81,000 writes/s** |
| The same with 4 KiB; one thread | 56,000/s; 65 us | Syncs can be shared by any number of writes |
| Loopback: a datagram's two calls; its bytes; a round trip | 3.2 us; 0.079 ns/B; 21 us | 99 us for 30 messages |
| AES-GCM, at both ends | 0.365 ns/B | 13.4 us |
| Reed-Solomon; CRC32C at both ends | 0.115 ns/B; 0.024 ns/B | 2.4 us |
| CPU in all | | 115 us: 280,000 writes/s on 32 CPUs |

So the disk is the limit: a phase's bytes, times 1.4, over its bandwidth. The [floor program](#method) confirms that this is within reach, with 64,000 writes/s and 1,325 MB/s.
A backfill reads ten shards and writes two, counted at the same bandwidth. The cleanup has 640 deletes in flight, and each needs one commit, which took the floor program 4.2 ms at the night's rate.

### What a request waits for

At 3,750 writes/s the median write takes 7.5 ms on the disk and 0.87 ms on tmpfs. At 15,000 it takes 45 and 5.9 ms. **The disk therefore causes 87 to 88% of the latency.**
In the healthy night it had 96 requests queued, and 9 per write. Of a mean write's 16.7 ms, 0.7 ms pass before the generator starts it, and a mean shard spends 2.9 ms on its node.
No metric separates the wait for the twelfth shard from the commit. The floor program's medians are 2.7 ms for the shards and 6.9 ms with the commit.

| CPU samples of the healthy night, % | Other user code | Network | Disk calls | Scheduling | Encryption | Coding, checksums | Other kernel code |
|---|---|---|---|---|---|---|---|
| Nodes, 12.8 CPUs | 54 | 14 | 13 | 7 | 5 | 2 | 5 |
| Clients, 4.4 CPUs | 59 | 20 | 0 | 6 | 8 | 5 | 2 |

No function has more than 5%. The clients' user code includes the generation of the load.

### Why the last ones were last

| Phase | From 90% to the last | Cause |
|---|---|---|
| Night, with or without a slow node | 7 and 13 ms | Less than one write. No client was slower: the finish does not follow a process's bytes (r = 0.14 and 0.01). A file that arrives at the end still has up to 16 sequential writes |
| Cleanup | 0.17 s; the first finished at 4.75 s | Waiting for others. Each process had 2,500 deletes. The last had a p99 of 203 ms, against 172 for the median one, and later ones waited more for a CPU (r = 0.84) |
| Backfill of 2 nodes | 0 | Both had 66 MB. Neither the CPUs nor the disk were saturated, and no thread exceeded 17%. The likely bound is four jobs per target and partition; that was not varied |
| Job start | 11 ms | They started last (r = 0.94), behind a disk queue of 137 requests |
| Overload | 30 ms | All waited for the same disk. The finish does not follow the bytes (r = 0.06) |

## At the limits

Each step offers its rate for 4 s. The acknowledged rate is over the time until half of the processes had finished.

| | Offered writes/s | Acknowledged | p50 / p99, ms | Refused | CPU per write, ms | Disk writes, MB/s | Per write, KB | Steal, % |
|---|---|---|---|---|---|---|---|---|
| Disk | 3,750 | 3,610 | 7.5 / 17 | 0 | 3.09 | 350 | 97 | 0.8 |
| | 7,500 | 7,240 | 16 / 29 | 0 | 2.03 | 417 | 57 | 2.5 |
| | **15,000** | 14,280 | 45 / 86 | 0 | 1.46 | 672 | 45 | 3.7 |
| | 22,500 | 14,160 | 163 / 975 | 1.4% | 1.58 | 666 | 48 | 3.3 |
| tmpfs | 3,750 | 3,740 | 0.87 / 2.7 | 0 | 2.62 | | | 1.4 |
| | 15,000 | 14,730 | 5.9 / 22 | 0 | 1.54 | | | 0.2 |
| | 30,000 | 27,050 | 47 / 688 | 1.4% | 1.03 | | | 0.2 |
| Floor program, disk | 10,707 | 10,765 | 6.9 / 10 | | 0.58 | 403 | 37 | 0.5 |
| | 32,121 | 32,109 | 10 / 17 | | 0.27 | 750 | 23 | 1.1 |
| | 64,242 | 64,281 | 16 / 64 | | 0.19 | 1,325 | 21 | 0.4 |

The ramps had no unknown outcome, and their longest call took 1.3 s. At 22,500 the defences against slow nodes add to the load, although all nodes are equally slow:
5,116 slow-node verdicts, 8,612 hedged stripes, 45,421 retransmissions and 3,393 new segments. At 15,000 there were none, and 551 segments.

| Hard case | Result | Bottleneck |
|---|---|---|
| **The cleanup** | 21 times its limit. The night's p99 rises from 33 to 463 ms, and one write took 1.0 s. There were 23 elections without a fault, its setup included | CPU time of the nodes: 19.7 CPUs against 12.8, and 70% of it in user code. With the setup, there were 3.6 proposals besides commits per create or delete. Retries cost nothing: of 121,885 `file_gone` answers, 2,000 came from a leader |
| 1,280 writers create files of 4 KiB in one directory | 6,650 files/s, rising from 4,600 to 10,300 in 4 s. Create p50 / p99: 124 / 313 ms | One leader, whose busiest thread ran for 78% of the time while the machine was 58% busy |
| 300 nodes, at the night's rate | p50 / p99: 145 / 705 ms, and 28 refusals | The disk, and 2.7 ms of CPU per write. The cluster was new, so this includes its handshakes |
| 3,000 clients, at the night's rate | Collapse: 64% of the writes refused, 2 unknown outcomes, creates of 10.7 s and a **write call of 3.8 s** | 76% of the clients' CPU time is in the network stack, mostly in the search for a free UDP port (`udp_lib_lport_inuse` and its lock). A client has a socket per node, so they need 42,000 of this host's 28,232 ports |

The last row is a limit of 3,000 clients on one host, not of the studio. Its effects are those of [starved clients](../../docs/known-issues.md#starved-overload).

## What stands in the way of twice the limit

Twice the limit is 40,700 writes/s. That allows 37 KB of disk writes at the full bandwidth, and 0.79 ms of CPU time, per write.

1. **The night's bytes are written twice.** At 15,000 writes/s, 1,380 MB of shards went through the journal and 1 MB went directly to fragment files. With padding and Raft, the disk gets 45 KB per write, against the floor program's 21 to 23.
   [Writing small shards once](write-timeline.md#what-did-not-help) was slower with a file per fragment. It needs a log that is the final store.
2. **The disk delivers 45% of its bandwidth to these writes.** It stayed at 666 to 672 MB/s in the two highest steps and in the job start, whose shards bypass the journal. The floor program, which only overwrites allocated blocks, got 1,325.
   Appends to many files are the likely cause. This run does not separate their allocation from their request size.
3. **CPU time per write.** On tmpfs, writes are refused at 30,000/s, with the CPUs 88% busy and 1.03 ms per write. The floor program takes 0.27 ms at that rate. About 60% is user code with a flat profile, and
   coding, checksums and encryption are 11%. So solving the first two would reach 3 times the limit, not 2. [Earlier attempts](cpu-per-write.md) gained 11 to 16%.

The tail is not in the way. By ratio, the cleanup is furthest from its limit.

**Extrapolation, not measured:** 150,000 writes/s at this run's 1.46 ms and 45 KB need 220 CPUs, and 11 MB/s on each of 600 nodes. Nodes with disks of their own would meet neither of the first two limits at that rate,
and would share fewer syncs and messages, which raises both figures. In [the full-size runs](full-size-night.md), the network between the machines set the latency.

## Method

```sh
tools/profile_night.py DIRECTORY --floor-program night_roofline > phases.jsonl
```

The tool starts local clusters, with a tenth of the studio's nodes, clients and rate on 32 CPUs. It prints one JSON line per phase.

| Field | Source |
|---|---|
| `finish_seconds` | When half, 90% and all of the machines had finished. A client process finishes with its last answer, and in the cleanup with its last delete. A node finishes backfill with its last rebuilt byte |
| `operations` | The merged reports of `quorumfs bench` |
| `shares.ROLE` | Up to the 90%, per process. `running` and `run_queue` are sums of its threads' `schedstat`. `on_disk` is the share of samples, five per second, with a thread in uninterruptible sleep |
| `shares.ROLE.perf_samples` | Stacks at 49 Hz, classified by their kernel frames or their innermost library. Wake-ups count as scheduling, also within a send |
| `shares.machine` | `/proc/stat`, with steal, and the disk's counters, per second |
| `machines` | Each machine's work and shares, ordered by its finish |
| `node_counters`, `client_counters` | Metrics, including the setup and 1 s of warm-up |

`night_roofline` is the *floor program* of [the fleet runs](full-size-night.md), with journals of 32 MiB. It is not part of this repository, and the tool runs without it.
It has the night's sizes and both durable rounds, but no coding, encryption, files or reads.

The run took 237 s and about 22 GB. An unrelated small cluster on tmpfs, left running by mistake, took about 0.3 CPU throughout. The sampler takes 0.1 CPU, and perf ran in all phases of both programs. Each ramp's last step and all other phases were read back.

The client processes share one session, which this kernel schedules as one group, with the weight of one node. That raises their wait for a CPU.
In three smaller pairs of runs (4 saturated CPUs, 14 nodes, tmpfs), a session for each lowered that wait from 55-59% to 38-40%, but raised the write p50 from 8 to 15-16 ms. Latencies near saturation therefore depend on such details by a factor of two.
