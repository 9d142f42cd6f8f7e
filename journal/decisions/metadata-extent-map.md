# An extent map with bounded work per command

## Problem

A commit is applied on nine replicas, on their event loops. An append must cost the same however long the file is.
Truncating, overwriting or deleting a file of a million extents must not block the loop: an election starts after
60 to 450 ms.

## Appends

A direct implementation reads and writes the session, its result and the inode, and writes the extent and its
reverse entry: seven store operations. Sessions and inodes are instead kept decoded in a write-back cache, flushed
by `StateMachine::flush_to_store()` before a checkpoint. An append at the end of the file needs no scan. That leaves
two puts, which a test asserts. The direct version was not built, so the gain is counted, not timed.

The reverse key ends with the forward key (inode, layer, end). The shorter (segment, fragment offset, inode) collides
when a stripe is split or committed twice, and removing one extent would then free data that another uses.

## Large removals

| Option | Verdict |
|---|---|
| Remove inline | About 0.9 to 1.7 us per extent as measured in batches, so 1 to 2 s for a million |
| A new map id at truncation | Handles size 0 only |
| Versioned masks over one key space | New and dead extents collide on keys, and reads scan the dead ones |
| Layers: the inode maps regions to key spaces | Chosen. Reads never see dead extents, and a change is two splits and a record |

Regions accumulate only when a change covers more than 256 extents, and a range reuses a neighbour's layer when that
is empty there, so a sequential overwrite keeps two regions. The region list has no hard limit; each region was paid
for by 256 earlier extents.

## What the benchmark found: tombstones

The unit tests counted store operations on a `std::map` and showed every command bounded. `partition_benchmark` on
RocksDB showed that the next *query* was not: a scan passes over each deleted key until compaction drops it.

| Longest live-range query (thread CPU time, shared machine) | Before | After |
|---|---|---|
| After unlinking 50,000 files of 4 extents | 31 ms | 2.1 ms |
| After truncating 300,000 extents | 111 ms | 2.3 ms |

Marking visits exactly the segments that have just lost their extents, so this was the normal case. A limit on
results cannot help, because there are none. Reference counts per segment would skip only wholly dead segments, and
counts per fragment window would add a key for most extents. The fix is `scan_interruptibly()`, on RocksDB's
`max_skippable_internal_keys`, with a time slice of 2 ms per query. Directory listings and inode scans use it too.

Commands cannot use it, because replicas have different tombstones. They avoid long runs instead: garbage ranges
keep a cursor and are listed in memory, the queue of retained files keeps a lower bound, scans stop at the region's
end and the file's size, and a swap that merges more than 256 extents writes to a new layer. Hint listings still
scan from the start of their range.

## Reads during appends

With one version number, a read that needs several pages restarts for ever on a busy log. `rewrite_version` ignores
changes beyond the end of the file, so such a read only stops at the size that its first page reported.
