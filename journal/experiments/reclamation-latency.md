# Reclamation and write latency

With reclamation, write p99 was 1.27 times and p99.9 1.93 times that without it. The workload is the one in
[the design page](../../docs/design/reclamation.md#write-latency-during-reclamation).

## Profile

One run had `perf record` on all nodes and the disk's counters sampled every 20 ms.

- The worst second, with a p99 of 72 ms, had 208 discards in a quarter of a second. The mean write of the device went
  from 0.25 to 1.1 ms. All 14 nodes of several segments unlinked at once, and ext4 with `discard` and no journal
  discards within the call. No quorum masks that, with separate disks either.
- The longest uninterrupted runs of the leaders' event loops, 4 to 10 ms, were mostly compaction batches: copying,
  decoding and TLS.
- Marking and background proposals did not appear in those runs.

## Changes

Median (range) of 3 runs on an idle 32-core machine. The rows of each half alternated; the halves had separate machines.

| | p99, ms | p99.9, ms |
|---|---|---|
| Neither change | 10.8 (9.5-11.0) | 18.6 (17.3-21.2) |
| A partition's deletion requests are 50 ms apart | 10.0 (9.3-10.6) | 17.3 (13.5-17.3) |
| | | |
| No reclamation | 9.2 (8.7-9.5) | 14.3 (14.3-15.0) |
| Also batches of 256 KiB instead of 1 MiB, with a yield before the encoding | 9.4 (8.0-9.5) | 14.8 (12.9-15.6) |

The spacing was better in all three pairs, but the ranges overlap. The smaller batches were not measured alone, and
their gain is a comparison across machines. Unrelated changes to the storage nodes came between the first measurement
and these, so a part of the step from 1.27 to 1.02 is theirs.

## One busy log

4,000 appends per second to one file for 18 s, with `reclamation_interval_ms=5000`, on a noisy machine:

| | p99, ms | p99.9, ms |
|---|---|---|
| `compaction=false` | 4.3 | 6.6 |
| Before | 5.6, 6.3, 7.0, 6.0 | 24, 25, 32, 29 |
| Swaps of 64 extents instead of 256, with pauses between them | 5.3 | 32 |
| The same, and a batch is read in pieces of 1,024 extents | 6.2, 8.2, 6.0, 5.6 | 16, 17, 16, 18 |
| Only the pieces (chosen) | 6.5, 12.0 | 19, 26 |

The last run lost 20 s of CPU time to the hypervisor, against 0.5 s for the one before. Small swaps were the wrong guess:
the profile showed about 15 ms for planning and decoding one read of 16,384 extents, and 20 ms for the swap that joins
them, which scans the keys that the earlier swaps have deleted. The second remains. Smaller batches would shorten it,
but leave stripes that read too slowly.
