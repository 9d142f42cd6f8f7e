# Isolating a hung disk

## The problem

A model-labelled design review and an `fsfreeze` experiment showed that one disk that hangs, without an error, stops its node.

| Shared by all disks | Effect of one hung disk |
|---|---|
| Each lookup of an uncached fragment asked every disk | New and cold fragments waited without a deadline |
| 64 MiB of read memory, and the memory of rebuilds | Blocked requests used it up |
| RocksDB's one flush thread | No checkpoint finished on any disk, and Raft replicas on healthy disks fell behind |
| The event loop, because cancelling a disk call waits for it | Shutdown hung |

## Decisions

**Finding a fragment's disk.** An index on one disk would make that disk a common dependency. Hashing the key to a disk
ignores free space and breaks when disks change. A Bloom filter per disk sends its false positives to the hung disk. I chose an
exact B-tree in memory, with 16-byte entries. By arithmetic that is about 35 MB at the design's 1.7 million fragments per node.
A restart now lists the index; I have not measured that at this size.

**Deadlines.** A running disk call refers to its caller's memory, so it cannot be cancelled. The operation runs in a task of its
disk, under that disk's semaphore, and the handler only stops waiting. A write of new bytes to a loaded fragment already had a
deadline and skips this.

**Detection.** The age of the oldest operation includes queueing and pauses of the process, so it would fail busy disks, and all disks
after a `SIGSTOP`. "Nothing has completed" misses a frozen file system, whose reads succeed. The detector counts the samples in
which the same operation is the oldest.

**The timeout is reversible.** No write has failed, and a pause of a storage controller could otherwise fail many disks until an
operator restarts their nodes. A returning disk gives some fragments two copies. The node used to serve the larger one, which hides
acknowledged ranges of the other; it now serves their union.

**The repair rate.** 50 MiB/s for each of 12 disks would be 6 GB/s of source traffic into one event loop, so the rate applies per ten disks.

**Shutdown.** `_Exit` is not enough: a thread in uninterruptible sleep keeps the process's ports and locks. Leaking only the hung
disk's objects does not work for the disk of the replicas. The node replaces the other descriptors and then exits. My first version
still failed its test, because the kernel had assigned `SIGTERM` to the thread that waited for the disk. One idle thread now takes the signals.

**The start.** Opening and recovering a disk blocks the event loop, and a thread that hangs in a recovery would own RocksDB and journal objects
that nothing can release. So a detached thread, which owns only an unnamed file, tests each disk first. The test precedes the lock, because the
previous process keeps the lock of a hung disk, and that used to make every restart fail. The timeout is the running node's minute: a disk that is
left out is rebuilt, which costs more than a minute without one node.

## Measurements

`hung_disk_benchmark` sends 3,500 shard writes/s and 500 reads/s, open loop, for 20 s to one node with 12 disks. 2% of the writes
create a fragment. The fragments of disk 5 get their share of the load, and are not measured. `tools/measure_hung_disk.py` alternates
runs with and without `fsfreeze` of that disk. The machine had 32 cores and a load average of 30 to 60 from other work.

| Setting | Pairs | Write p99, hung / working: median (range) | Read p99 |
|---|---|---|---|
| Simulator, before | 3 | 1.19 ms to the 2 s timeout | 1.00 (1.00-1.02) |
| Simulator | 3 | 1.00 (1.00-1.01), at 1.06 ms | 1.00 (0.99-1.01) |
| Real, other disks on one ext4 | 5 | 0.76 (0.33-0.95) | 1.16 (0.92-2.73) |
| Real, on tmpfs | 7 | 1.58 (0.31-3.78) | 1.60 (0.33-3.57) |
| Real, on tmpfs, at `nice -10` | 7 | 0.87 (0.28-1.69) | 0.87 (0.30-1.77) |
| Real, other disks on one ext4, idle machine | 3 | 1.01 (0.93-1.39) | 1.11 (0.93-1.14) |
| Real, on tmpfs, before | 3 | 0.97 (0.35-2.50) | 0.95 (0.30-2.37) |

The simulator meets the target of 1.25. So does the median on the idle machine, where one of three pairs missed it. The loaded runs do not establish it. Their median over all 19 pairs is 0.90 for writes, but
p99 without a frozen disk ranged from 0.8 to 13 ms on tmpfs, and one series missed the target. At `nice -10`, p50 was never higher with the frozen disk.

I expected the old code to collapse in the real runs, and it did not: `fsfreeze` blocks no reads, so lookups succeeded. It differed
only in failed writes, which are new fragments on the frozen disk: 114 to 129 per run, against a few in the first second now.

## Left open

- Disks that pass the test at the start are recovered one after another, [each with its own timeout](../bugs/start-waits-for-hung-disk.md).
