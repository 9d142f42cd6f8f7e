# Cache misses off the Raft loop

## The problem

A model-labelled design review found that every read of RocksDB ran on the event loop, behind a cache of 256 MiB. At the design size a node holds
625 million files. Misses then add up across all of a node's replicas, the election timeout is 60 ms, and a read that hangs stops the storage role too.

## Options

The last was built first. [Prefetching](#parallel-misses) was added to it later.

| Option | Why not |
|---|---|
| Prefetch each command's keys | A second copy of every command's read logic. Dependent reads still block |
| Abandon a command at a miss, and repeat it | Commands change seven tables in memory, which would need an undo log on every hit |
| Queries on threads, from snapshots | The newest records are only in the loop's caches, and leases need a query to be atomic with its grant |
| All state machines on a second loop | Two thread wakeups per write, and still one miss at a time per node |
| An asynchronous store interface | About 65 call sites would get new interleavings, reclamation's among them |
| **A strand per replica** | Chosen |

A strand runs a replica's work items on a fiber. A miss suspends the fiber, and the replica's other items wait, so no query or command changed.
The hazard is state of the whole node, which can change during a read: the replica pins the cluster map, and updates its leadership before the next item.

RocksDB's `kBlockCacheTier` would send hits of the page cache to a thread too, and every compaction turns hot blocks into those. A wrapper of the
table files asks `mincore` instead. `RWF_NOWAIT` would save that call, but may start readahead on a hung device.

Once Raft no longer stops with the read, two things need a bound of their own. A leader that cannot apply kept its leadership, so it is demoted
after 300 ms. A follower's log grew without limit, so it stops acknowledging.

## Measurements

`tools/measure_large_namespace.py find`: 14 nodes on one 8-core machine, one partition with 100 million empty files (5.4 GB), a block cache of a twentieth of
that, no page cache, 200 us per read, and the night's mix at 1,000 writes/s for 7 s. Eight alternating runs on four machines; median (range) in ms.
The older binary also lacks unrelated changes to the write path, so compare each with its own empty cluster.

| | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|
| Empty cluster | 8.1 (5.2-15.9) | 31.6 (20.9-53.8) | 8.3 (4.1-20.1) | 23.6 (18.6-65.5) |
| One `find` | 10.8 (7.9-19.7) | 27.6 (23.6-42.8) | 6.4 (5.1-18.8) | 20.0 (14.1-36.6) |
| 16 of them | 26.2 (18.6-35.6) | 54.1 (35.3-117.8) | 9.8 (6.7-21.6) | 27.6 (22.3-40.4) |

No run had an election or a failed write. The target for one `find` is met, but this test hardly tests it: p99 on these machines is mostly noise, and the older binary
meets it too. The gain shows with 16. Its cost is that `find` is slower, 26,000 files/s instead of 49,000, because listings yield to writes.

With one read of the leader hung for 5 s, and two other nodes of 14 paused, the older binary failed 1,117 writes. The newer failed none, and its slowest took 344 ms. That is one run each.

On hits, entering and leaving a strand takes 112 to 130 ns in a loop. Closed-loop appends to one partition were too noisy to show it: 31,700, 41,500 and 32,400 writes/s before, and 41,500, 30,800 and 26,700 after.

## Parallel misses

A strand has one miss in flight. Prefetching was rejected above as a replacement for strands, but beside them it need not be complete or correct.
A prefetch is a function that follows an entry to its inode and first extent in RocksDB, without the write buffer. It first runs on the loop with
disk reads refused, and goes to a thread only if one was. That doubles the lookups, so a replica prefetches only while its misses are frequent.

`populate_namespace` and `metadata_load`: one partition with 6.5 million empty files (332 MiB), a block cache of 32 MiB, no page cache, and 1 ms per read.
Nine replicas shared four cores of a loaded host. Each run offers its rate for 3 s, on random files.

| Offered | Before, two runs: successes/s | p50 ms | After, two runs: successes/s | p50 ms |
|---|---|---|---|---|
| 300 lookups/s | All | 16, 14 | All | 7.5, 7.6 |
| 3,000 lookups/s | 579, 711 | 1,015, 1,239 | All | 10, 13 |
| 1,000 removals/s | 53, 65 | 1,037, 1,057 | 662, 515 | 1,007, 906 |

At 300 lookups/s, the misses that blocked the strand fell from about 2,200 to 70, and p99 from 83-108 ms to 10-12 ms.

The first version let a request wait 100 ms for its prefetch. In a long queue, requests then entered the strand and missed serially: 697 lookups/s and 170 removals/s.
A request now waits while any prefetch makes progress. The threshold fell from 20 to 8 misses per 100 ms in the same change.

## Left open

The reads of one request are serial, although outside the strand. The branches of transactions across partitions, background scans and the inodes of a listing are not prefetched.
