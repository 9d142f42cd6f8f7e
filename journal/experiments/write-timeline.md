# Timelines of one write

## Problem

One writer on a mount reached 163 MB/s against 351 for CephFS, and a 13 KiB append took 3.6 times the bare shard
round. Profiles were flat, so I recorded the system calls of all processes and the block requests with `perf record`,
and laid out single writes.

## Method

All variants run side by side, each on its own 18 nodes, and take turns with bursts of 0.3 s. A run gives the median
of 5 or 7 bursts; a cell is the median (range) of three runs on an otherwise idle 32-vCPU VM. "Shared VM" marks single
runs on another VM, where the host took up to 11% of the CPU time and one variant's rate varied by a factor of two
between minutes. Both have one virtio disk and ext4 without a journal. Disk requests are the writes in
`/sys/block/vda/stat`, which counts each sync as one. Nodes' CPU includes their idle work.

## Where the time goes

Single writes on the shared VM, in ms. Tracing slows them.

| Stage | 1 MiB, before | 1 MiB, after the storage changes | 13 KiB, before |
|---|---|---|---|
| Wake the writer, get the next request | 0.20 | 0.19 | 0.30 |
| Copy from the kernel | 0.34 | 0.36 | 0.01 |
| Checksums and parity | 0.30 | 0.31 | 0.09 |
| Until the first shard's disk write | 0.50 | 0.57 | 0.20 |
| Until the twelfth shard's reply | 2.8 | 3.1 | 1.3 |
| Commit | 1.4 | 1.6 | 0.95 |

These samples differ by the host's load, not by the changes. They show three things.

- **The device serves one request at a time**, so the 14 shards queue. Fourteen threads that each append 104 KiB with
  `O_DIRECT` and sync need 1.60 ms (1.57-1.64) per round on the idle VM. Overwriting allocated blocks, as the bare round
  does, takes 1.07 ms (1.06-1.09). Free-running, the two reach 1,576 and 2,152 MB/s.
- **Each journal write woke two threads**, at 60 to 70 us each. Scheduling was 39% of the samples.
- **Each large shard also waited for a journal write**, for its intent and its last partial block.

The kernel sends a `write(2)` as consecutive requests of 1 MiB and waits for each. Twice CephFS's rate would leave 1.5 ms
for one, which is less than its appends alone. With the commit, the bound on this disk is about 400 MB/s.

## Changes, each by itself

| Variant | 1 MiB, 1 writer, MB/s | Disk requests | Nodes' CPU, ms | 8 writers, MB/s | Nodes' CPU, ms |
|---|---|---|---|---|---|
| Before (`4535d2c`) | 195 (187-207) | 111 | 12.8 | 625 (605-668) | 8.5 |
| All changes | 217 (217-239) | 75 | 10.1 | 678 (651-733) | 7.2 |
| Without padding | 196 (193-221) | 111 | 12.0 | 652 (620-699) | 7.9 |
| All queued FUSE writes in one iteration | 215 (213-242) | 75 | 10.3 | 666 (648-671) | 6.2 |
| tcmalloc instead of mimalloc | 225 (214-253) | 71 | 10.0 | 700 (685-778) | 6.8 |

| Variant | 13 KiB, p50 ms | p99 ms | Nodes' CPU, ms | Their context switches | Disk requests |
|---|---|---|---|---|---|
| Before | 2.60 (2.35-2.60) | 3.80 (3.60-3.90) | 5.9 | 138 | 56 |
| All changes | 2.43 (2.19-2.49) | 3.64 (3.45-3.88) | 5.0 | 95 | 53 |
| Disk calls always on other threads | 2.49 (2.36-2.53) | 3.63 (3.60-3.69) | 5.9 | 138 | 54 |
| Flush through another file (unsafe) | 2.19 (2.04-2.23) | 3.19 (3.15-3.43) | 4.6 | 80 | 43 |

"All changes" includes the mount's and Raft's changes of the same period.

- **Disk calls on the loop's thread.** A loop that is about to sleep makes the call itself, and a second thread waits on
  a nested epoll descriptor. Only an event during the call wakes that thread, which then takes the loop over. That
  removes a third of the context switches, 15% of the CPU time and 2 to 7% of the latency. On nodes pinned to one core
  at 2,300 shards/s (shared VM), a shard cost 110 us and 2.2 switches instead of 129 us and 3.3. Such single CPU figures vary
  by about 10%. Letting the new leader
  keep the loop, so that the call's completion is posted to it, cost 117 us and 2.3.
- **Intents ahead, and padding.** An intent now covers 32 MiB more, and the client extends a large shard to a block
  boundary. Only both together remove the journal write. They gain 10% for one writer, and cost 1.4% of the space of
  1 MiB writes. Storing the partial block in the file needs no padding, but the next shard would overwrite its page,
  and a torn write could then destroy the checksum of acknowledged bytes. A corrupt intent record now loses up to 32 MiB
  of a fragment to backfill, not one batch.
- **A wide intent could revive deleted blocks**, because a shard that races with a deletion keeps the file. So it
  applies only beyond the file's first measured end, and never after a drop. Without either condition, or if an intent
  outlives a checkpoint, the randomized crash test fails.
- **Data shards before parity** gained 2 to 3% on the shared VM (212 against 207 MB/s, and 578 against 560), which is within
  the noise. The quorum needs two parity shards, so it only starts the disk earlier. It stays because parity is now
  computed once per coalesced transfer.
- **Checkpoints write 128 files and then sync them**, with one sync per directory, and no longer read each range set
  from RocksDB. A one-core node on ext4 with a journal had made 80 journal commits per second. The gain was not measured
  by itself. A review by a model found that 128 open files could fail a checkpoint for good near the descriptor limit;
  the writer now syncs and closes them when an open fails.
- **One large FUSE write per iteration** (`8656ba1`) stays. It was ahead in five of six pairs of runs on both VMs, by 2 to
  9%, and keeps small requests from waiting behind many large ones. Its smaller batches cost the nodes 15% more CPU.

## What did not help

- **Writing coalesced small shards once.** With `min_direct_write_bytes` at 16 KiB, 512 appends in flight fell from
  30,908/s (29,854-32,966) to 18,067 (16,840-18,466). Bytes per write fell from 39 to 28 KiB, but disk requests rose from
  1.2 to 3.5, because each client's fragment needs its own data, inode and flush requests where the journal shares one
  write. Writing once would need a log that is the final store, with an index entry per run.
- **Flushing through another file** shows what the inode writes cost: ext4 without a journal writes the inode in
  `fdatasync` whenever the modification time has changed. It is not durable with `data=journal` or on copy-on-write
  extents, and file systems with a journal do not make that write, so it was not kept.
- **`fallocate`, with or without the size, and sparse files** were slower than plain appends in all four rounds of a
  second test. In the first test `fallocate` had seemed 12% faster.
- **tcmalloc** gains 3% on large writes and loses 4% at 512 in flight. It makes fewer page faults: 0 to 3 per MiB
  written, against 6 to 34. jemalloc, huge pages and a longer decommit delay were within the noise on the shared VM.
- **ThinLTO:** 125 us per shard against 110 in one run on the shared VM. The kernel takes 71% of such a node's time.
- **A longer `lazy_follower_delay_ms`** (40) saves 3 disk requests per write and no time.
- **The p99 that was 10% worse than `baseline`** did not reproduce. In 14 alternating bursts on the shared VM, `baseline`
  had 4.70 ms and `4535d2c` had 3.93 ms.
