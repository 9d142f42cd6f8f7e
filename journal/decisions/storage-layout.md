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
