# An SSD for young data

On emulated hard disks, the night's writes took 57% of the disks' time at under a third of the studio's rate per node, because every group commit and checkpoint seeks.
Cold reads then tripled the write p50. A night is only 168 GB per node, so it fits on the SSD that each node has.

## Options

| Option | Result |
|---|---|
| Only the journals on the SSD | Measured before with symbolic links: p50 3 ms, but checkpoints and large shards still seek, and 14 of 24 large writes were refused beside reads. A lost SSD would also take recent bytes from every disk |
| Journals and indexes of all disks on the SSD | Not built. The index has the range sets and the partial blocks, so a lost SSD would cost all 11.7 TB. A rolled-back one would describe files that it no longer matches |
| A block cache below the file system (bcache, dm-cache) | Not built. The loss of a write-back cache corrupts every file system behind it, and it writes back files that are deleted soon after |
| **The SSD is one more store, and fragments move** | Chosen. No stored format changes. Absent, replaced, hung and rolled-back disks, the scrub and fragments on several disks already had their rules and tests |

Each hard disk keeps its own journal and index. They see one intent per 32 MiB and one checkpoint per 10 s while fragments move.
Index rows of cold fragments are read from the hard disk, but a million rows are tens of megabytes, which stay in the block cache.

The Raft replicas do not go to the SSD by themselves. They are opened before a new node knows the cluster version, and a return to the previous release must find them.
An operator can move their directory, since a node uses the disk that has it.

## The rule that makes moves safe

A move keeps no log and takes no lock. Bytes go only from the fast disk to a data disk, and are durable there before they leave.
So **every operation finishes on the fast disk before it looks up the data disks.** A read or a query that misses bytes on the first then finds them on the second.
A deletion either stops the move, which checks the source's drop count as it adds bytes, or finds what it has added.

Querying all disks at once, as before, can list a range on neither. The owner would take that as proof of absence.
A lock per fragment was rejected, because a deletion of 100,000 fragments would wait for one move to a hung disk.

## Wrong guesses

- The first version bypassed the SSD whenever the stall detector fired. A checkpoint of 250 ms also fires it, and would have sent writes to the hard disks. It now also needs a write that has timed out.
- Choosing the target once was not enough. Seeds 247 and 459 of the random test stored a fragment on two hard disks: a write that found the SSD full chose its own disk while the move was reading. The move now checks its choice at each write.
- The pause after a step was three times its duration, without a limit. Seed 4 of the cluster simulation moved nothing for 18 s after a hang of 6 s. The pause is now at most 2 s.
- Counting the SSD as capacity would let a node fill beyond its hard disks, after which nothing could move. Its bytes count against their space for every class of writer instead.
- A node whose hard disks have all failed is down, although its SSD works. Reported as up and full, it would stop all writes of a 14-node cluster.

## Measurements

`tools/measure_hard_disks.py`: 14 storage nodes with one emulated disk each, tmpfs as the SSD, and 9 metadata nodes. All processes shared 3 cores of a busy machine.

The last two runs of each alternated, at 500 writes/s, with the [disk scheduler](disk-scheduling.md). The studio has seven times that rate per node, which these cores could not offer.

| | 0.7.0 | With the SSD |
|---|---|---|
| Write p50 / p99, ms | 17.5 / 67 and 12.5 / 28 | 1.7 / 6.1 and 3.2 / 15 |
| The same at 1,000 writes/s, one run | 42 / 94 | 3.6 / 20 |
| Seeks and disk time per write | 0.17 to 0.20, 20 ms | 0.012 to 0.014, 0.1 ms |
| Seeks and disk time per moved MB | | 0.64 to 0.77, 15 to 16 ms. The transfer alone is 6.7 ms |
| Write p50 / p99 beside 48 cold readers, ms | 99 / 164 and 91 / 134 | 2.3 / 8.8 and 2.0 / 8.1 |
| Files read per second meanwhile | 64 and 92 | 125 and 120 |
| Repair beside writes, per surviving disk, one run | 0.51 MB/s | 2.45 MB/s |

A write has 18 KB of shards, so its later move adds 0.28 ms: 2% of the earlier disk time, or 7% of one disk at the studio's 4.7 MB/s. Files that die first cost nothing.
Of a move's 15 ms per MB, about 4 are the half rotation that the emulator charges between writes of 1 MiB, and 4.5 are seeks. The fragments had 12 MB.
Repair gains because the pacer no longer sees many writes in progress. It ran for only 5 s, and the write p99 of that run was 147 ms.

**The goal for the p99 beside reads, 1.5 times the idle one, is not shown reliably.** The ratios were 1.44 and 0.54 above, and 3.8, 5.2 and 6.1 in three runs before the scheduler.
A sixth run shared its cores with a simulation, reached 1.3 s, and refused writes. The other five refused none.
The spread comes from the processors. The reads took about half of the 3 cores, and the same rate of reads from disks without delays gave a p99 of 45 ms, against 38 ms with delays.
Disks that were 8 times slower, so that 15 files/s saturated them, gave ratios of 5.2 and 0.67: the machine's other load moves the p99 more than the reads do.
In the simulation, a node writes, reads and deletes young fragments while its hard disk hangs altogether.

## Planted bugs

| Bug | Found by |
|---|---|
| The source is deleted without the check for new bytes, or before the copy is durable | The random test, at seed 1 |
| Both tiers are queried at once | Seed 7 |
| A read does not continue on the data disk, in either of its two paths | Seeds 9 and 3 |
| The copy of an interrupted move is trusted unread | Two directed tests |
| A write is not repeated on a data disk | Three directed tests |
| Unmoved bytes do not limit the reserve | One directed test |
| The move ignores the source's drop count | **No test.** The read checks that count too, so the window is one turn of the event loop. The sweep would remove the copy |

Without them, the random test passed 3,000 seeds. The history checker found no violation in one run of `fast_disk_loss`, `absent_disks`, `rollback`, `corrupt`, `kill_all` and `gc` with `--fast-directories`.

## At full size

Everything is local to a node: no message, log entry or map field is added, whatever the numbers of mounts, nodes, partitions and files.
3,000 clients that open two segments every 5 minutes give each of 600 nodes about 0.5 fragments per second, so a day is 40,000 list entries, or 4 MB.
Choosing the next fragment looks at the head of that list, four times a second per data disk. A shard costs a few more lookups in the node's fragment directory.
Write times are not stored, so a restart begins the retention again. The fill still moves fragments, in the order of their epochs.
