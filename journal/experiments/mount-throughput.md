# Small operations through one mount

## Problem

64 writers on one mount reached 7,642 appends/s and 3,431 new files/s, against targets of 13,400 and 7,600. The mount's
thread and the shared disk were both near their limits, and relieving either alone had gained nothing
([../decisions/small-write-path.md](../decisions/small-write-path.md)). This work combined the two remedies. Appends gained 23 to 40% and still miss
their target. New files gained 16% on one machine and nothing on two others.

## Roofline

One disk serves all 18 nodes, at 43,000 to 50,000 requests/s. A journal write is about 2.6 requests, so a transfer of
shards costs 36 and a Raft round 16 to 23, whatever their size. 13,400 appends/s thus need batches of about 20 and at most 75 us of the mount's thread
per write, and each of the 64 writers must finish in 4.8 ms, where a lone writer takes 2.3. A larger batch saves requests,
but its serial parts lengthen the cycle, and with a single batch no two stages overlap.

Mean times in the mount, in ms. The appends are one run with queued replies and batches of 32; the files are three runs of variant W below.

| Append | ms | New file | ms |
|---|---|---|---|
| Encoding, and waiting for the rest of the iteration | 0.3 | LOOKUP, a read barrier | 1.4-1.8 |
| Shards, until the quorum | 1.6 | CREATE, a Raft round | 2.9-3.5 |
| Commit | 1.6 | GETATTR of `fstat`, a read barrier | 0.9-1.1 |
| Outside: the reply, the writer, the kernel's queue | 1.3 | WRITE: waiting for a batch, shards, commit | 6.5-7.9 |
| | | Outside, for seven requests | about 4 |

## Changes, each by itself

The load is 64 processes in C that make the system calls of the benchmark, for 1 s per sample. Cells are the median
(range) of three alternating runs, or six if marked. The variants are in commit `a32b68f`, removed by `0dd962b`.

An idle 32-vCPU VM, with each mount on the same cluster:

| Variant | Appends/s | Server us |
|---|---|---|
| 0.1.0 (six) | 8,426 (6,976-9,821) | 277-419 |
| Replies queued until the end of the iteration | 7,888 (7,307-8,640) | 277-314 |
| **and written by threads** (kept) | 9,372 (8,366-9,715) | 300-332 |
| **and stripes wait until they equal those in flight** (kept) | 11,814 (11,015-12,245) | 355-360 |
| Instead, one transfer in flight | 10,272 (9,965-10,343) | 308-354 |
| The kept changes, and the same rule for mutations | 10,714 (10,429-11,124) | 358-367 |
| That, with replies on the loop | 9,507 (7,787-9,600) | 307-393 |
| That, with replies and all sockets on threads | 9,987 (9,047-10,218) | 392-423 |

A second idle VM. The first row has the nodes of 0.1.0 too; the others also have later changes to Raft and to disk calls.
W applies the batching rule to whole writes, commit included, which makes two groups of 32.

| Variant | Appends/s | Server us | Mount's thread | Files/s | Disk requests/s for files |
|---|---|---|---|---|---|
| 0.1.0 | 7,722 (7,169-7,980) | 280-322 | 54-59% | 3,272 (3,071-3,334) | 43,000-46,000 |
| Reply threads | 7,879 (7,843-8,900) | 382-432 | 70-75% | | |
| **and stripe batches** (six for appends) | 9,518 (8,171-11,437) | 359-413 | 75-83% | 3,780 (3,645-3,839) | 46,000-50,000 |
| W | 7,954 (7,817-8,859) | 307-350 | 60-61% | 3,828 (3,681-3,969) | 35,000-40,000 |
| W, 24 kernel requests per iteration | 8,955 (8,808-9,698) | 304-321 | 63-69% | | |
| W, all sockets on threads | 9,377 (9,175-9,515) | 328-368 | 42-44% | | |
| W, `lazy_follower_delay_ms=20` | 8,211 (7,741-8,820) | 310-321 | 56-58% | 4,034 (3,800-4,129) | 38,000-39,000 |
| W on tmpfs | 11,228 (10,873-11,452) | 201-220 | 69-73% | 5,065 (4,669-5,238) | |

A shared VM while its host was quiet, on tmpfs, which stands in for one disk per node. Each row adds to the one before.

| Variant | Appends/s | Files/s |
|---|---|---|
| 0.1.0 | 8,128 (7,991-8,256) | 3,047 (3,016-3,382) |
| Reply threads and stripe batches | 9,933 (8,149-9,991) | 3,721 (3,017-4,223) |
| **24 kernel requests per iteration instead of 64** (kept) | 13,393 (10,576-13,900) | 3,009 (2,979-3,479) |
| **All sockets on threads** (a switch) | 14,498 (12,872-15,460) | 4,129 (3,649-4,498) |

- **Reply threads.** A reply wakes its caller, which was 20% of the mount's thread for appends and 30% for files. A single
  small reply stays on the loop, so a lone writer is unchanged: 420 (395-432) writes/s with W, and 428 (387-443) before.
- **Stripe batches** have no timer in the normal case, and no effect below four stripes in flight. I chose them over W for
  their throughput, and because W also delays a write behind another file's commit. The price is server CPU: it is
  about 20% above 0.1.0, whose single batch reached the 64 KiB per shard from which nodes write it only once.
- **24 requests per iteration.** With 64, the writers merged into one batch of about 58, and the disk idled while the mount
  worked. With the disk, the gain is 13% for W and within the noise for the kept variant. Counts of 8 and 16 were no different.
- **Checkpoints at a random third to half of the journal.** Smaller batches go through the journal, and fio's latency log showed a
  stall of 50 ms every 0.7 s: the 14 nodes of the segment each wrote 8 MiB in the same instant. With random thresholds, p99 fell from
  45-54 to 15-18 ms at the same rate (shared VM, three runs each). Writing shards directly from 16 KiB on lost a fifth of the rate.
- **Socket threads** became `client.use_threads_for_small_requests`. One run with fio on tmpfs gave 21,394 appends/s at 210 us of server CPU,
  against 10,808 without. It is off because it cost a lone writer 5% and 13% in two series, and gains little with the shared disk.
  Moving only the shards' sockets made no difference that five noisy runs could show.
- **Batching mutations and queries** lowered the server's CPU per create by 10 to 25% and raised no rate. The Raft leader already batches them.
- **Reader threads** were not built. Reading `/dev/fuse` is 8% of the thread, and a hand-off would add a wake-up to every lone request.

## With write leases

Leases by themselves took 64 writers from 8,181 and 8,106 appends/s to 12,104 and 13,379, and one writer's median from 2.47 ms to 1.12 and 1.29. The target for 64 is about 18,000.
None of these variants was kept. Each value is one run of an alternating series; the host was busy during the third.

| Variant | First series | Second | Third |
|---|---|---|---|
| Unchanged | 12,104; 13,379 | 5,397; 10,810; 9,473 | 14,625; 10,079; 6,229 |
| Polling around writes | 14,385; 14,538 | 7,784; 11,359; 11,243 | 11,197; 10,052; 6,603 |
| All sockets on threads | 14,956; 14,347 | 13,076; 10,978; 12,171 | |
| Only batches of over 120 KB on the threads' connections | | | 10,182; 8,072; 9,936 |
| A batch starts at half the stripes in flight | | | 9,728; 7,713; 7,577 |
| The last two together | | | 4,208; 7,571; 13,613 |

Polling and socket threads may gain 10 to 20%, which would not reach the target. The threads raised a lone writer's CPU per write from about 700 to 1,150 us, and polling
adds up to 300 us to every write that no other follows.

## What a new file needs

With all changes, on the shared VM and the same nodes, four runs gave 3,180 to 3,446 files/s against 2,701 to 3,327 for the
mount of 0.1.0. The thread went from 92% to 78% busy, and the smaller batches took the disk from 39,000 to 45,000 requests/s.

I looked for requests, barriers and rounds to remove, and found none that the promises allow.

| Step | Why it stays |
|---|---|
| LOOKUP, with a barrier | The kernel sends the same request for `stat`, which must see another mount's create |
| CREATE, a Raft round | An exclusive create that a failover could undo would succeed twice |
| GETATTR, answered locally | The kernel's permission check. Only an attribute timeout removes it, and then `fstat` is stale |
| GETATTR, with a barrier | Python's `fstat`. Another mount may have written the file already |
| WRITE, two rounds | See [overlapped-commit.md](overlapped-commit.md) |
| FLUSH, answered locally | The only notice that a process's `fcntl` locks end, and the file may be locked after it is opened |
| RELEASE | Nobody waits for it |

`-o attribute_timeout_ms` removes both GETATTR requests, and so prices them: 4,561 (3,656-4,678) files/s against 3,828.

## Create, rename and unlink

`replicated_round_benchmark DIRECTORY` runs a client, a leader and four followers as threads with blocking sockets and no
other work. On the second VM a read barrier took 209 to 243 us, and a durable round 475 to 613 us. The kernel looks up one
name before a create or unlink, and two before a rename. So the floor is about 0.8 ms, or 1.0 ms for a rename, and five
times the rate of CephFS would need 0.25 ms: half of one bare round.

| Creates, variant W | Per second | LOOKUP, ms | CREATE, ms | Disk requests/s | Mount's thread |
|---|---|---|---|---|---|
| 1 process | 503-565 | 0.48-0.73 | 1.0-1.6 | 9,000-10,000 | 17-18% |
| 32 processes | 5,780-6,251 | 1.1-1.2 | 2.5-2.8 | 36,000-40,000 | 72-74% |
| 32 processes on tmpfs | 8,000-8,783 | | | | 77-78% |

The changes above did not move these rates.

## Failures

- Most runs on the shared VM were useless. Its host took 15 to 20% of the CPU time, and 0.1.0 then measured anywhere from
  1,020 to 8,530 appends/s. Record the steal time with every sample.
- I expected the disk to limit appends once the thread was relieved. It served only 22,000 to 30,000 requests/s: the cycle
  is a chain of serial steps, and no single resource is saturated. It does limit new files.
- Polling after each buffered write of `-o writeback` gained nothing: 9,301 to 9,988 writes/s of 100 B, against 9,308 to 9,441.
- Not built: moving connections to threads only while the loop is busy. It needs a second connection per node, which a
  stalled fleet would open all at once.
