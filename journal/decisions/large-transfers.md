# Large transfers and small-file reads

## Problem

One client wrote and read about 330 MB/s whatever its concurrency. In a profile of a mount, TLS took 22% of
the time of a write and 26% of a read, and the kernel 46% of both. The passes that need the client's state
(cell checksums, parity, copies) were under a fifth. All of it ran on the one event loop.

## Roofline

| Resource | Per MiB of file data | Limit |
|---|---|---|
| AES-128-GCM of OpenSSL 3.0, 3.8 GB/s on one busy core | 1.4 MiB written, 1 MiB read | 2.7 and 3.8 GB/s per core |
| The shared disk, 1.3 to 1.7 GB/s | 1.4 MiB written | 0.9 to 1.2 GB/s |
| One writer on a mount | The kernel sends 1 MiB and waits: one shard round (1.88 ms bare), then one commit | Below 549 MB/s |
| One reader on a mount | One validation per request, about 0.5 ms | 260 MB/s at 128 KiB, 2 GB/s at 1 MiB |

## Changes

Rates are from an otherwise idle 32-vCPU machine with AVX2 only, 18 local nodes, one run each, in MB/s.

| Setting | Write, 1 x 4 MiB | Write, 8 x 4 MiB | Cold read, 1 x 4 MiB | Cold read, 8 x 4 MiB |
|---|---|---|---|---|
| `network_thread_count=0` | 165 | 402 | 311 | 368 |
| 4 network threads | 169 | 541 | 282 | 439 |
| The same, `encrypt=false` | 200 | 605 | 311 | 440 |
| The same, TLS, 1 MiB writes journaled | 179 | 559 | 278 | 462 |
| 4 MiB FUSE requests, no threads | 358 | 472 | 477 | 401 |
| 4 MiB FUSE requests and 4 threads | 406 | 812 | 679 | 603 |

The second row was repeated in a later run: 165, 532, 378 and 610. Read rates vary by a third.

- **Bulk connections on worker threads.** The split is at `Network`, so no protocol code has threads and the
  simulator is unchanged. Small requests keep their connections on the loop and pay no hand-off. The loop's
  CPU time per MiB written fell from 4.0 to 1.8 ms on an overloaded host. A single writer gains nothing: it
  waits for the disk. Several loops per mount were not built, because inode state, locks and leases would
  have to be shared or partitioned.
- **4 MiB FUSE requests** are the largest gain, and need `fs.fuse.max_pages_limit` raised. The mount does not
  raise it: the setting is global, and four times the bytes must then reach the nodes within the same
  deadline. libfuse 3.14 cannot ask for more than 256 pages, so the mount edits the INIT reply.
- **Merged small reads.** `get -r` of 20,000 files of 13 KiB into tmpfs took 1.36 s against 1.93 s, and 0.73 s
  of user time against 1.25 s. The earlier 2,000 files/s came from an overloaded host; there, the profile was
  led by the destination ext4's inode allocation.
- **Frames parsed on the workers.** After the first change, a reading mount's loop was 83% busy: 20% of that
  in `memmove`, 16% in CRC32C and 15% in page faults of the filling cache. This moved one copy and one
  checksum pass of two. Measured only at a load average near 180, in three alternating runs of 8 readers: the
  loop's CPU time per MiB was 1.66, 1.30 and 1.34 ms before, and 1.16, 1.19 and 1.36 ms after.
- **One large FUSE write per iteration.** With 8 writers the loop was only 57% busy and the disk not saturated,
  while the library reached 1,118 MB/s. The mount encoded every queued write before it sent any shard.
  The gain is not shown. In the same overloaded runs, where the disk was the limit, the rate was 256, 200 and
  189 MB/s before, and 244, 174 and 175 after; smaller batches on the nodes may explain that. Compare
  commit 8656ba1 with its parent on an idle machine, and revert it if it loses there too. It did not; see
  `../experiments/write-timeline.md`.

## What did not help

- **Kernel TLS:** this kernel has no `tls` upper-layer protocol, so it was not measured.
- **`fallocate`, a sparse file of full size, or a descriptor that stays open.** Counted with the
  `block_bio_queue` tracepoint, an append and `fdatasync` costs 1.2 metadata writes; the alternatives cost 0.9
  to 1.3, at the same throughput.
- **Journaling the shards of 1 MiB writes** is within the noise (fourth row), and writes every byte twice.
- **Validation on the leader** instead of a follower: 173 against 158 MB/s at 128 KiB, within the noise.

## What is left

A 1 MiB write makes 130 device requests on the shared disk, against 14 shards and 14 flushes in principle:
14 shards, 29 journal blocks, 43 inode and extent blocks, and 43 flushes. ext4 without a journal writes the
inode even for most overwrites of the prewritten journals. Padding large shards to whole blocks and recording
intents ahead would remove the storage journal's third of that. It was not built: it changes recovery, and
on separate disks that write is in parallel with the shard's. It was built later; see `../experiments/write-timeline.md`.

1,000 clients that read one file in a closed loop raise other clients' write p99 by 2.8 times, against a
target of 1.25. That, and the cell verification on the loop, are the subject of
[read-validation.md](read-validation.md).
