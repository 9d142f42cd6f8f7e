# The small-write path

## Problem

A 13 KiB append took 2.6 ms against 0.8 ms for the bare shard round, and 64 writers on a mount reached a fifth of its
rate. The work below cut CPU and packets per write. It did not close that gap, and `docs/performance.md` shows no
gain in latency. This entry says what was tried, and where the time really goes.

## Roofline

| Per lone write | Bare round | Our minimum | Counted, heartbeats included |
|---|---|---|---|
| Sequential durable rounds | 1 | 2 | 2 |
| Journal writes | 14 | 14 + 5 | 16 to 18 (see below) |
| Disk requests | 26 (counted) | 38 | 53 |
| Messages sent by nodes | 14 | 14 + 9 | 25 to 32 |
| System calls on nodes | 56 | about 95 | 170 to 210 |
| Context switches on nodes | 42 | about 65 | 105 to 125 |
| Kernel requests on the mount | | 1 | 1 |
| Copies of a shard to the disk | 1 | 1 | 2 |

The counts are from `perf stat`, divided by commits read from the metrics over a slightly longer interval, so they are
somewhat low: at least 19 journal writes are needed. The bare round's other figures are read from its code. On these VMs, waking a process costs the waker about 15 us, and the one disk serves about 43,000 requests
or 1.7 GB/s. Bytes hardly matter: encoding and encrypting a write take about 15 us. So two rounds cannot be much below
1.3 ms, and journaling and then copying cannot exceed half of the bare rate at 512 in flight. The target of 70% needs
small shards to be written once.

## Changes, each by itself

An otherwise idle 32-vCPU VM, three alternating runs of 2 s, median (range). Each of the first four rows adds to the
one before; the others each change the fourth. The variants are in commit `449f9a8`, removed by `2deb49b`.

| Variant | 1 writer, p50 ms | 64 writers, writes/s | 512 in flight, writes/s | Server us | Client us |
|---|---|---|---|---|---|
| Asio, one request per shard | 2.44 (2.18-2.64) | 7,501 (6,998-7,622) | 28,423 (27,113-29,044) | 386 (362-393) | 148 (137-150) |
| Coalesced shards (kept) | 2.51 (2.38-2.54) | 7,166 (6,920-7,381) | 30,065 (26,506-30,162) | 305 (269-319) | 106 (93-111) |
| Direct epoll (kept) | 2.54 (2.38-2.67) | 8,361 (6,718-9,438) | 31,263 (26,550-32,290) | 283 (282-311) | 98 (97-109) |
| mimalloc (kept) | 2.47 (2.44-2.67) | 7,948 (6,942-8,106) | 30,423 (28,258-32,242) | 291 (281-293) | 89 (89-89) |
| Journal by Linux AIO | 2.34 (2.34-2.57) | 7,540 (7,184-8,743) | 29,086 (28,017-29,961) | 263 (238-267) | 97 (86-97) |
| Journal by io_uring | 2.67 (2.28-2.70) | 7,415 (6,729-7,463) | 27,596 (25,268-30,564) | 259 (247-278) | 92 (89-102) |
| Journal written on the loop | 2.90 (2.61-2.97) | 5,828 (5,739-6,505) | 19,848 (19,814-22,567) | 270 (250-287) | 90 (83-95) |
| One journal, emulated | 2.83 (2.67-2.87) | 7,576 (7,294-8,038) | 28,540 (26,518-30,429) | 262 (254-285) | 88 (81-97) |
| Clients poll for 500 us | 2.28 (2.07-2.31) | 8,362 (7,512-8,592) | 29,674 (24,311-29,939) | 291 (266-308) | 178 (163-186) |
| One transfer in flight per client | 2.47 (2.38-2.70) | 8,615 (7,732-8,950) | 27,288 (25,428-28,024) | 299 (298-299) | 83 (82-86) |

The CPU columns are per write at 512 in flight.

- **Coalescing.** The stripes of one iteration are contiguous in their segment, so they become one request per node, and
  the nodes needed no change. It saves a fifth of the server's CPU and over a quarter of the client's.
- **Direct epoll** removes the read that ends in `EAGAIN`, a second poll per iteration and half of the timer calls. The
  gain is within the noise. It stays because one receive buffer now serves all sockets of a loop.
- **mimalloc** saves a tenth of the client's CPU. Its default returns memory after 25 ms; page faults and `madvise` were
  7% of a node's samples, and faults were 1% with 2 s (in a run at a higher rate). The libraries keep the application's allocator.
- **The journal keeps its thread.** AIO and io_uring are no faster. They lower the process's CPU time, by a third for a
  lone writer, but the flush then runs in a kernel worker that this figure omits. Submission can also block, and
  containers often forbid io_uring. liburing left the build.
- **Two journals stay.** The emulation merged the waiting batches of both into one write, without replay. I expected it
  to halve the disk's queue; it gained nothing.
- **Polling** takes 8% off the median and 16% off the p99, for twice the client's CPU. Render machines need their cores.
- **Raft on one connection per pair** (`433a0a8`). Packets per message fell from 1.55 to 1.10 with one writer, and from
  1.70 to 1.22 with creates. Its effect on time was not measured by itself.

## The mount's threads

Sends and FUSE replies each took 17% of the mount's thread, so I moved them to other threads. Two alternating runs on a
shared VM; the variants are in `b475f19`, removed by `46f4939`. The last two rows include the reply thread.

| Variant | 64 writers, writes/s | Server us | Client us | Creates/s | Writes/s on tmpfs, one run |
|---|---|---|---|---|---|
| One thread (chosen) | 6,828-7,844 | 410-460 | 80-90 | 3,274-3,566 | 9,849 |
| Short replies on a second thread (`d59a2ff`, removed by `166d180`) | 7,500-7,773 | 520-590 | 100 | 2,614-3,119 | 11,629 |
| Sockets and TLS on four threads | 7,283-9,297 | 590-670 | 160-200 | 2,427-3,374 | 19,006 |
| All sends of an iteration in one io_uring submission | 7,556-8,713 | 520-540 | 100 | 2,628-2,832 | |

With a disk, none wins: a mount that is less busy sends smaller batches, and the nodes pay for them. Socket threads nearly
double the rate once the disk is out of the way, so they are the first thing to try again with one disk per node. io_uring
saves only the entry into the kernel, 0.4% of the mount's samples.

A write is one kernel request, with no `getattr` or `security.capability`; see `mount-round-trips.md`. A create from Python
is seven.

## Voters, partitions and batch depth

The figures are in `docs/performance.md`. Nine voters cost 12 to 20% more server CPU than five and about 0.2 ms, but no
throughput here. 16 partitions cost 63% more CPU per write than 4 at 512 in flight, because batches shrink, so the count
should follow the metadata machines. One batch in flight is not distinguishable from two, which stays.

## Failures and open ends

- I tuned CPU first, from profiles of an overloaded machine, and only later read the disk's counters and ran on tmpfs.
  Those two minutes would have shown that the disk's request rate and wake-ups set the limit.
- Nearly every journal write is three disk requests here: ext4 without a journal also writes the inode when the
  modification time has changed. Flushing through another file would avoid that, but is not durable on every file system.
- Asio's io_uring backend crashed at start, probably because only some files were compiled with it. Receives through
  io_uring were therefore not measured.
- A sweep of 12 variants on the shared VM was useless: one variant's median ranged from 1.5 to 52 ms.
- A lone writer's p99 is 4.0 ms against the baseline's 3.65 ms, outside its range. It did not reproduce; see `../experiments/write-timeline.md`.
- Goodput collapses at twice the sustainable load. Shards have a timeout of 5 s and their writer waits 1.1 s, so nodes probably store
  shards that nobody commits. A client window that shrinks with the queueing delay is the next thing to build.
- Not built: LTO (our own code is about a fifth of a node's samples), jemalloc, and a faster write-back buffer
  (`BufferedGroupStore::set_value` is 4 to 6%).
