# Pacing the storage journal

## Problem

Group commit starts a write as soon as the previous one ends. On one-core machines at 3,500 shards/s, that made 2,300 disk requests
per second, three per batch, and every packet waited behind their kernel workers.

## Measurements

The machines and the load are those of [the datagram runs](datagrams.md#measurements), at an MTU of 60,000. Cells have one value per run. The last
two columns are for 3,500/s. First without write leases:

| Variant, with datagrams | 3,500/s, p50 / p99 ms | 7,000/s | Node, % of its core | Disk requests/s |
|---|---|---|---|---|
| Back to back | 20 / 40 | 48 / 85 | 18 | 2,279 |
| Seal a batch after the previous one's responses | 21 / 55 | 46 / 70 | 19 | 2,038 |
| The same, and block the loop during the write | 20 / 38 | 45 / 70 | 16 | 2,323 |
| `SCHED_BATCH` | 23 / 46 | 51 / 84 | 19 | 2,357 |
| Keep freed memory for 60 s instead of 2 | 21 / 40 | 48 / 76 | 19 | 2,326 |
| A write every 2 ms | 19 / 35 | | 19 | 1,124 |
| Every 4 ms | 17 / 29 | 31 / 109 | 17 | 754 |
| Every 10 ms | | 34 / 115 | | |

The two high p99 at 7,000/s did not recur. They came from a period in which other runs had high steal time. Then with write leases, on other VMs:

| Variant; each adds to the previous one | 3,500/s | 7,000/s | Node, % | Disk requests/s |
|---|---|---|---|---|
| TCP, back to back | 31 / 51, 27 / 47 | | 22, 20 | 1,336, 1,431 |
| Datagrams | 11 / 29, 13 / 30 | 37 / 70 | 19, 20 | 2,142, 2,006 |
| An interval of 4 write times | 8 / 16, 8 / 17 | 22 / 43 | 19, 19 | 1,143, 786 |
| Datagrams stay unread during the interval | 7 / 17, 9 / 17 | 23 / 49 | 15, 16 | 1,184, 930 |
| 8 write times | 10 / 15, 11 / 17 | 22 / 44 | 12, 12 | 480, 426 |
| For comparison: 0.3.0 | 36 / 56 | | 18 | 1,428 |
| The one-round floor, with TCP and without pacing | 13 / 30, 14 / 33 | 31 / 48 | 8, 8 | 2,347, 2,227 |

With 4 write times, 12,600/s ran at 48 / 90 without a failure. The floor gains from the same two changes: with datagrams and a write
every 4 ms, it had 8 / 14 in the first series.

## Decision

- The interval follows the disk's write time, up to 8 ms, so a fast disk waits little and a slow one not at all.
- The first version (`3bd41c0`) paced on every machine. That was wrong: on a loaded 32-core host, 64 closed-loop writers lost a quarter of their rate (one run). Pacing buys
  processor time with latency, so the interval is now divided by the number of cores, and there is none from 8 cores. Only one core was measured with it.
- The tables used a threshold of 4 records per batch. It is now 8, to spare a few closed-loop writers; paced batches at the night's load have about 20.

## Result on 30 storage nodes

Commit `cb16c82` with its defaults, 160 clients, an MTU of 60,000 and no slow node. Ranges are over three alternating runs of 9 s (the floor: 4 s), after 3 s of warm-up.
No write failed.

| Writes/s | p50 / p99 ms | One-round floor | 0.3.0 |
|---|---|---|---|
| 7,500 | 12-13 / 22-27 | 15-17 / 35-39 | 46-50 / 83-107 |
| 15,000 | 29-32 / 68-71 | 37-40 / 61-65 | |
| 27,000 | 56-57 / 141-181 | | |

At 7,500/s, clients and servers took 1.38 ms of processor time per write, against 1.88 ms for 0.3.0.

## What a write still costs

Processor time missed its target of half that of 0.3.0. In the second series at 3,500/s, per write:

| | 0.3.0 | Leases, datagrams and 8 write times | Floor |
|---|---|---|---|
| Storage processes | 0.74 ms | 0.50 ms | 0.32 ms |
| Metadata processes | 0.73 ms | 0.45 ms | |
| Client, with the generator | 0.61 ms | 0.45 ms | Not measured |

On one host with 18 nodes, 800 writes/s from 16 clients and no pacing, one run each, per write and with all background work:

| | 0.3.0: nodes | Client | Now: nodes | Client | Floor's nodes, from its code |
|---|---|---|---|---|---|
| Processor time | 6.7 ms | 1.02 ms | 4.2 ms | 0.70 ms | |
| System calls | 208 | 37 | 143 | 35 | 56 |
| Context switches | 76 | 4.6 | 51 | 4.6 | 42 |
| Allocations | 679 | 185 | 561 | 175 | 0 |
| Packets, of both | 52 | | 36 | | 28 |

A storage machine with 4 write times was idle in half of its samples. The node had 17%: its own code 3.6, `sendmsg` 3.4, journal and checkpoint
writes 2.6, OpenSSL 1.5, the allocator 1.3, libc 1.0, page faults 0.8 and `recvmmsg` 0.7. Of the client's samples, its own code had about 30%, `sendto` 21%,
OpenSSL 12%, `epoll_wait` 10% and the allocator 8%. No single item remains that would close the gap.

| Also tried, and not kept | Result |
|---|---|
| tcmalloc on the storage nodes | 14.8 and 15.7% of the core, against 15.1 and 16.2% |
| One `syncfs` per 128 files of a checkpoint, with 712 clients | 23 / 92 against 23 / 99, and 5% fewer disk requests. It would also wait for other programs' data |

Small shards are still written twice. With datagrams and 712 clients, the p50 of each second stayed between 20 and 32 ms through the checkpoints.
