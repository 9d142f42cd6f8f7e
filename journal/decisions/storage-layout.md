# Storage layout: write-once pages, partial blocks in the index

## Problem

Shards average 1.3 KB and arrive unaligned, out of order and duplicated. The node needs its own checksums,
durable together with the data, without a file, a row or padding per shard. The difficult case is a block
that is only partly filled: its checksum changes when the next shard arrives, and a crash between the data,
the checksum and the range set must not make good bytes look corrupt, or corrupt bytes look good.

## Options

These were compared by reasoning about crashes. Only the last was built.

| Option | Why not |
|---|---|
| All checksums in RocksDB | 11.7 TB at 4 bytes per 4 KiB is 11 GB of index (computed). Larger blocks make a 1.3 KB read verify 64 KiB |
| Checksums in the file, updated in place | After a torn update, replay has to recompute the checksum from bytes that it cannot verify |
| Checksums of partial blocks in the index, combined by CRC linearity | Correct with buffered writes. With `O_DIRECT` the partial page needs read-modify-write, which races with a direct write of the same page |
| **Partial blocks themselves in the index** | Chosen |

A page is then written whole and with one value, so a checkpoint and a direct write need no lock between
them, and replay is idempotent. The cost is about 2 KB of index per fragment (its last block), plus up to two
blocks per gap. A fragment that grows by less than a block between checkpoints needs no file sync at all.

Deletion and corruption are one operation: drop a range of blocks, with a journal record. There are no
tombstones, because a late shard can only add its own, correct bytes, and the owner's sweep deletes them.

## The journal ring

One write is in flight, and each batch names the end of its predecessor. A valid batch after an invalid one
therefore proves corruption instead of a torn write, and needs no generation number. Recovery examines every
block of the ring for that reason. Corruption of the very last batch cannot be told from a torn write; it
has the effect of a slightly old disk, which both consumers must tolerate anyway. A first sketch stored the
applied sequence number in the index. It was dropped because a recreated journal would restart its
numbering, and new records would be skipped.

## What the tests found

- The randomized crash test (seed 17) found a fragment on two disks of one node: it was deleted, rewritten
  to the other disk, and a power loss undid the deletion. A fragment now returns to the disk that dropped it.
- Its model was wrong for runs with flipped bits (seed 4063): it assumed that a range missing after one
  restart stays missing, but a crash can undo the drop of a damaged block. Those runs now compare with all
  bytes ever sent. Runs without corruption keep the strict check.
- Of eight planted bugs, three survived at first: no file sync during replay, no recheck of a read that
  overlaps a drop, and a direct write during the removal of its file. Simulated disk latencies were too
  uniform to reorder operations. The test now varies the delay, each case has a directed test, and all eight fail.
- The journal fuzzer found that a batch with a sequence number beyond 2^62 was skipped silently. It is now refused.

## Intents, exhausted resources and absent disks in 0.6.0

On a machine with fewer than 8 cores, a busy journal delays its next batch by up to 3 ms, so that one wakeup serves more shards.
The complete blocks of a large shard go directly to its file. An *intent* record in the journal tells a restart which blocks to look for.
It covers the next 32 MiB too, so a padded shard usually costs one write and one `fdatasync`.
After blocks were dropped, an intent covers only its own shard, so that a restart cannot recover them.

Writes, seals, `inspect`, `fsck` and a background pass check the lengths of files.
A start and `backfill wait` check a sample: they stop after 1,024 intact files in a row, or after 0.5 s without damage.

| Exhausted resource | Effect |
|---|---|
| File descriptors | Writes are refused until a checkpoint succeeds |
| Space outside the reserves | Client writes give `no_space`. Backfill, compaction, reads and deletions continue |
| The file system, by another program | All writes give `no_space` until a checkpoint succeeds, which needs 32 MiB. Replicas that wait for a minute are replaced |
| The file system and `reserve`, at a start | The disk counts as failed |
| Space for the replicas | `status` names the node. With three such voters, a partition refuses changes that add records |

| Disk | Partial answers | For lease migration, the node counts as |
|---|---|---|
| Unusable since the start | For all fragments | Silent, and dead after `controller.dead_timeout_ms` |
| Failed or hung later | For the fragments that it held | The same |
| Replaced by an empty directory, or no longer configured | For all fragments, during one dead timeout from a start | Dead during that time |

The `identity` file of each disk lists the node's disks. A node that finds no Raft replicas while a directory is unusable
runs without its metadata role. If several disks have replicas, it uses the first, and renames the others to `replication.abandoned.*`.

A disk that makes no progress for a minute during a start is not used until the next start.
