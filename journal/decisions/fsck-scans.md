# `fsck` by sequential scans

`fsck` checked 25,000 files a second, so 10 million took over 400 s.

With 807,743 files it took 10.2 s, 24 s of CPU on the nodes and 4.2 s in the command. `perf` put 42% of the nodes'
time into `read_extents`, which reads the inode again and creates a RocksDB iterator for each file. Reading the code
showed three more limits: one request at a time per partition, one thread for all partitions, and a query of every
partition for every segment, which at 75 million segments and 256 partitions would dominate everything else.

| Change | Purpose |
|---|---|
| A page of inodes carries its files' extents, from one scan | No lookups per file. Files with layers or over 64 extents still get their own query |
| Six ranges of inode ids at once | The replicas share the work |
| Each partition's reverse index is scanned once and compared with that partition's files | No product of segments and partitions |
| Shards are checked within each segment's bounds, and exact references are collected only where one is missing | 16 bytes of ranges per segment instead of a range set |
| One thread per partition in progress | The command is not limited to one core |

Together they gave 1.0 to 1.4 s, 4 s of CPU on the nodes and 1.0 s in the command. They were not measured separately,
except the threads: one partition at a time takes 4.2 s. [Scaling](../experiments/earlier-one-host-figures.md#fsck) has the larger run.

Two designs were not built. Comparing hash sums on the nodes needs a snapshot of all partitions, or it never matches
under load. Running the check on the leaders would put its memory and CPU time beside the commits.

The price of the bounds: where the reverse index has lost a reference, which is reported, unavailable shards of that
range are not reported too.
