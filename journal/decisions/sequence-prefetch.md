# Read-ahead across a numbered sequence

## Problem

One thread played 11 to 18 uncached frames of 12 MB per second through a mount, and six threads 46. Read-ahead restarted at each file. The goal is 48.

## Design

A lookup records the name of a numbered file. After four files have been read whole at a constant step, the client looks up the following names and fetches their data into the read cache.
That cache is keyed by segment and offset, so a prefetch cannot make a read stale (P4).

The distance is a quarter of the bytes read in the sequence, at most eight files and a quarter of the cache. A job that reads three neighbouring frames, or only headers, prefetches nothing.
Listing the directory instead would cost more than the lookups, and would not tell the order.

## Measurements

96 frames through a mount, one thread, reads of 1 MiB. All 23 nodes, on tmpfs, share 3 cores of a busy machine with the mount. The shuffled order prefetches nothing. Cells are frames per second in alternating runs.

| Case | In sequence | Shuffled |
|---|---|---|
| Disk delay of 20 ms | 25, 25, 26 | 9.7, 9.2, 9.4 |
| No delay | 32, 39, 41 | 28, 42, 34 |
| No delay, page-aligned buffer | 37, 47, 39 | 37, 40, 34 |
| No delay, all frames already cached | 46 | |

Runs under more load from other programs gave as little as 16 in sequence, and 20 with cached frames.

**The goal is missed here, and the guess that read-ahead was its only obstacle was wrong.** The prefetch hides the nodes' latency, but cached frames are hardly faster:
each read validates its extents with a quorum, which took 21 ms of the nodes' processors per frame. Data adds about 10 ms in the nodes and 9 ms in the mount.
A published sequence, which needs no validation, gave 40 in one run. More cores and separate machines were not measured.

## Cost with 3,000 mounts and 1,000 nodes

Each prefetched file costs one more lookup, and one extent query per 4 MiB, which replaces that of ordinary read-ahead. Files below 256 KiB are not prefetched.
A sequence that ends early wastes at most a quarter of its bytes, and at most 64 MiB: 190 GB if all 3,000 mounts stop at once, after they have read at least 770 GB.
Prefetches pass through the [read window](read-congestion-control.md). A client remembers 4,096 files and 32 sequences.

## Limits

A mount sees no lookup of a published file whose entry the kernel has cached, so it may not know that file's name. Snapshots are not prefetched.
