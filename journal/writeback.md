# Writeback on the mount

## Problem

A write costs two replicated rounds whatever its size, so a program that flushes 100 bytes at a time
is limited by latency.

## Options

- **The kernel's `writeback_cache`.** Not built. It needs the page cache, which splits appends at page
  boundaries, writes whole pages over other clients' bytes, and makes the kernel own the file size.
- **A buffer in the mount process with a flush timer.** Not built. It would make fewer extents, but
  adds a delay to choose, and data sits unprotected for longer.
- **A buffer that commits at once, and merges what arrives meanwhile.** Chosen. A slow writer's data
  is durable as early as without it, and a fast writer's batches grow by themselves, up to 8 MiB.

One commit per file is in flight, which keeps the order without any further mechanism. Scattered
writes therefore gain only the 8 queued runs.

## Gain

One writer, including the final close; 18 local nodes on a shared 32-core host with a load average
near 55; three alternating runs.

| Size | Default | Writeback |
|---|---|---|
| 100 B | 200, 220, 256 writes/s | 34,860, 10,449, 21,382 writes/s |
| 13 KiB | 221, 229, 223 writes/s | 6,888, 5,725, 7,968 writes/s |
| 1 MiB | 72, 73, 93 MB/s | 327, 298, 151 MB/s |

With 100-byte writes the limit becomes the kernel round trip, which `direct_io` makes for each write.
The option is off by default because `write(2)` then no longer acknowledges anything.

## Which errors are retried

At first only `overloaded` was. But `unavailable` is as definite, and the application cannot repeat a write whose `write(2)` has
returned, so a pause of three storage nodes for 2 s lost the buffer. Both are now retried for 10 s. The first failure drops the
queue, so `fsync` waits for one such period in an outage, not one per queued run. `outcome_unknown` is still final, because an
append could apply twice.

Adding the error code alone was wrong: a lost lock also gives `unavailable`. In the simulator, the retry then succeeded as soon as
the lock was released, after another client could have held it. A write is therefore not retried while a lock is lost. Looking for
a release that does not wait for the buffer found one: the `close` of a read-only descriptor, which ends `fcntl` locks.
