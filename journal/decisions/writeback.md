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

## Buffering for a directory tree

Frames are written 8 KB at a time and gain most from the buffer, but a mount option also takes the acknowledgement from every log on that machine.

| Question | Options | Choice |
|---|---|---|
| Where the setting is stored | A `user.*` attribute that `open` looks for on the ancestors: a request per level, and a name that existing data may use. A flag on directories only: a hard link or a cached entry has no single parent. A flag in each inode, copied at creation | The last. It arrives with the lookup, and old records read as off. A moved file keeps it, as it keeps its group |
| Whether `listxattr` shows it | `cp -a` would then carry it from a cache into a durable tree | Not listed, in a namespace of its own |
| Which writes are buffered | All, as with the option; or only those that a write lease covers | Only those. One person sets the attribute for everybody's programs, so it should change durability and not visibility. A read below the committed size recalls nothing, so overwrites are not buffered |
| How a recall flushes | A callback from the lease into the buffer; or a hold on the lease | A hold. The buffer always drains at once, so it only has to stop accepting writes |

A fixed 200 ms until the revocation was too short: a full buffer takes 450 ms at 1 Gbit/s. The timeout now runs from the holder's latest request, up to 600 ms, which leaves
time for recovery within a second. The price of visibility is that a file which others keep examining has no lease, and is written at the unbuffered rate.

Eight planted bugs in the hold, the recall, the order of commits and the length of parts were run against the simulated tests. Two survived: no renewals during a deferred
release, and no limit on the deferral. `HoldThatNeverEndsDelaysAReaderByLessThanASecond` was added for them.

## Storing ahead

One run at a time left the network idle during each commit, and each byte was copied into a growing string and then into a buffer. Now a request of 4 MiB is used without a copy,
smaller ones are copied into one growing buffer, and all queued runs store their stripes while only the commits take turns. Committing concurrently was not built: a failure would leave a hole
instead of a prefix. A run makes one such attempt, because retries of later runs would compete with the first for the write window.

One writer of 4 MiB reached 611, 508 and 516 MB/s with one run at a time; 809, 576 and 565 with four; and 826, 648 and 227 with all nine, which is kept. The VM's host was busy
during these alternating runs. On a quieter one the kept variant gave 827 (730-828). The removed copies were not measured by themselves.

Polling for 0.3 ms after a buffered write raised writes of 8 KiB from 4,526 (4,294-4,698) to 7,021 (6,372-7,397) per second on an idle 32-vCPU VM, at no more CPU per write.
An [earlier trial](../experiments/mount-throughput.md#failures) on another VM had shown no gain.
