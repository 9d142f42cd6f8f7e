# Scheduling a disk by class

Reads, large writes and checkpoints shared one queue in front of a disk's four threads. On a hard disk, 1,000 queued reads are 7 s, so large shards missed their deadline.
With [an SSD](fast-disk.md) the writes escaped, but its moves waited in that queue, so a night of heavy reading would have filled it.

## Options

| Option | Result |
|---|---|
| A limit on the reads in flight, on the event loop | Not built. A thread would idle until the loop had seen each completion, which slows flash. A limit that follows the measured latency would also throttle disks that are slow but parallel |
| A pool of threads per class | Not built. It adds threads to every disk, and more requests in the device delay the journal |
| Strict priority | Not built. Repair would starve under a farm's reads |
| **Fair queueing by measured thread time, where a thread takes its next job** | Chosen. It needs no model of the device, and changes nothing while a thread is free |

Thread time includes the wait in the device, so it divides requests rather than device time. The two are close because no read exceeds 512 KiB, and no write 1 MiB.

## Measurements

14 nodes with one emulated disk each, on 3 cores of a busy machine. Cold reads were offered at 46 MB/s, open loop, which is more than the disks deliver, beside 300 night writes/s and two writes of 4 MiB per second, for 12 s.

| | One queue | By class |
|---|---|---|
| No SSD: 4 MiB writes refused | 14 of 18 and 25 of 29 | 0 of 27 |
| No SSD: backfill debt at the end | 114 and 191 MB | 0 |
| No SSD: night write p50 | 110 and 121 ms | 116 ms |
| No SSD: reads delivered | 26 and 19 MB/s | 23 MB/s |
| SSD: written to each hard disk by moves | 0.2 MB/s, 26 failed moves | 0.6 MB/s, none |
| SSD: night write p99 | 37 ms | 188 ms |
| SSD, reads at 28 MB/s: night write p99, alternating | 200 and 203 ms | 80 and 36 ms |

The last two rows contradict each other, and show the load of the processors. The failed moves also had a second cause, removed with this change: a move gave up when its disk had been busy with one job for 250 ms.
Small writes without an SSD gain nothing. Their journal has its own threads, and waits in the device for the four reads that have started.

The first version marked a rebuild's reads as background by bypassing the page cache. That lost the kernel's read-ahead: 24 instead of 16 read seeks per rebuilt MB, and 1.9 instead of 2.4 MB/s per disk. They use the cache again.

On tmpfs without a fast directory, the nodes' processor time for writing and reading 1,200 files was 5 and 6% above that of 0.7.0, in two series of 8 alternating runs.
Single pairs ranged from 19% below to 29% above, and the builds had other changes, so this shows neither a cost nor its absence. The night's writes took 0 to 5% more, in three pairs.

## Not done

- **The pacer still counts client writes in progress.** It also protects a node's processor and link, which disk time cannot see: [without it](background-priority.md#two-lost-nodes), two lost one-core nodes failed 35,379 writes.
  A replacement needs that run again. So on hard disks without an SSD, repair beside writes stays at the pacer's floor. With an SSD, it runs at the idle rate.
- Interactive reads have no class, because no request has a priority yet. It would be one more weight.
- Compaction reads as a client does, and a rebuild's writes count as writes.
- The simulated disk has no threads, so only `DiskJobQueueTest` and real processes run the queue.

## At full size

The queue is per disk: four lock acquisitions and three clock readings per job, and none for a small shard. It does not depend on the numbers of mounts, nodes, partitions or files.
