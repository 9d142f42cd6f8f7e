# Large shards: journal and copy, or write once

## Problem

Journaling a shard and then copying it writes every byte twice, and bulk writes are limited by the disk. A
direct write to a growing file has to sync the inode too, so it costs more operations than an overwrite of
the prewritten journal.

All figures are from one 32-core VM with one virtio disk (ext4 without a journal), shared with other builds
and tests. They are noisy; use them for ratios only.

## System calls alone

14 threads, one per node, each writing in a closed loop for 1 s. One run, on a nearly idle machine. The copy
was buffered, 8 MiB at a time. Cells are MB/s in total, p99 in ms, and CPU in µs per shard.

| Method | 32 KiB | 104 KiB | 416 KiB |
|---|---|---|---|
| Journal only (upper bound) | 329, 4.2, 154 | 804, 5.1, 185 | 1,675, 7.9, 226 |
| Journal, then copy | 320, 6.8, 263 | 564, 19.1, 612 | 898, 29.9, 1,855 |
| Buffered append and `fdatasync` | 180, 6.4, 324 | 449, 7.6, 413 | 1,356, 9.6, 817 |
| `O_DIRECT` append | 183, 6.0, 287 | 446, 11.2, 295 | 1,268, 13.2, 309 |
| The same, then a journal record | 120, 7.7, 439 | 380, 8.1, 417 | 1,080, 10.5, 448 |
| `O_DIRECT` after `fallocate` | 185, 5.9, 281 | 663, 4.9, 228 | 1,178, 10.2, 351 |

The first plan was a buffered append, a sync, and then a journal record. The table changed it:

- A record after the data costs 15 to 35% of the throughput. So the record is an intent, written in parallel,
  and replay verifies the pages by their own checksums.
- Buffered writes cost up to 2.6 times the CPU of direct ones. All fragment writes use `O_DIRECT`; reads use
  the page cache. The price is that the first read of new data goes to the device.
- `fallocate` gave no consistent gain, and is not used.

A shard's last partial block goes to the journal. The next shard's direct write includes that block, so
consecutive shards write consecutive pages. Shards that queue behind a write share the next write and sync.

## The whole system

`quorumfs bench append --size S --writers W` on 18 local nodes with default settings, with 4 clients for 8
writers. `storage.min_direct_write_bytes` alternated between 0 and 16384: three runs of 2 s each, at a load
average of 55 to 80. Cells are MB/s.

| Write (shard) | Writers | Journal, then copy | Direct | Bare shard round |
|---|---|---|---|---|
| 256 KiB (26 KB) | 1 | 34, 21, 106 | 57, 34, 49 | |
| 256 KiB | 8 | 148, 62, 239 | 183, 95, 218 | |
| 1 MiB (105 KB) | 1 | 103, 49, 180 | 163, 79, 143 | 674, 732, 754 |
| 1 MiB | 8 | 374, 161, 445 | 394, 333, 309 | 924, 1,223, 1,418 |
| 4 MiB (420 KB) | 1 | 174, 210, 271 | 149, 239, 231 | 707, 488, 1,146 |
| 4 MiB | 8 | 442, 233, 543 | 797, 923, 728 | 1,521, 1,122, 1,107 |

Only the last row is beyond the noise: direct writes give 1.8 times the median throughput, and about 70% of
the bare round. At 26 KB they cost more server CPU in five of six pairs of runs. The default threshold is
64 KiB, because in the first table direct writes cost less CPU and have a lower p99 from 104 KiB on, although
not more throughput at that size. It should be measured again on an idle machine.

The target of 90% of the bare round is missed. With one client instead of four, 8 writers reached only about
330 MB/s with either method, so one client's event loop is the first limit. In a profile of the nodes at
800 MB/s, the direct write with its sync was 12% of their CPU time.
