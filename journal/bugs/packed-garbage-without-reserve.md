# A cluster without a reserve freed nothing of packed files

**Found by** a model testing [the discard of garbage](compaction-without-reserve.md).

**Symptom.** Of 1,800 compacted files of 50 KB, 1,600 were deleted. Each node freed 8 KB of 9 MB, and `gc run` gave `no_space`.

**Cause.** Compaction packs many files into one stripe, and a reference covers its whole stripe. Each stripe kept a live file, and a copy needs space on 14 nodes.

**Wrong guess.** The discard's first version rejected the headroom, because "a real disk has no more space". It has: no release stores shards in the last 1% and `journal_bytes` of a file system.

**Fix.** The copy of a segment's prefix may use half of that headroom. It has 14 durable shards before its swap, like any other copy, and the discard of its source then frees more than it took.
The tester's script went from 9,009,008 to 1,001,008 bytes per node in one `gc run`.

| Risk | Answer |
|---|---|
| Other writers use up the headroom too | Only that copy sets `may_use_headroom`. Segments that a backup retains are not copied |
| One node refuses, and each pass leaves garbage on the others | The owner first probes each node without a reserve, which must have space for the largest shard |
| A node of 0.6.0 ignores the flag | It counts as one that refuses. The log and the map are unchanged, so no finalization is needed |
| Nodes that the source does not include only gain data | Placement prefers nodes with a reserve, after the spread over racks |

**Runs.** A cluster of 0.6.0 with packed garbage was upgraded node by node, and was writable 17 s after the last restart, without a command.
Full ext4 disks recovered beside kills and pauses, and so did 15 nodes with a dead one. Each cluster then survived four losses.

**Regression.** The first probe succeeded with one byte left in a quarter of the headroom, and a write could use another quarter. With the simulation's small journal, that was less than a shard.
Each pass then left a refused stripe on the other nodes, 14 MB in all, which `CompactionAvoidsNodesWhoseReserveIsExhausted` found.

**Rejected by reading.** References to the columns of a stripe: a file of 50 KB covers half of the columns of a stripe of 1 MiB, so a few live files keep nearly all.
Adding the headroom to the ordinary reserve: backfill and whole segments would take it, and the cluster would be as stuck as before.

**Cost.** On a cluster that cannot compact otherwise, a disk briefly exceeds `storage.capacity_bytes` by up to half of `storage.journal_bytes`, or has half of its headroom left.
While the reserve is exhausted, a round of 12 s copies 10 MiB per partition. A node in service whose headroom another program has taken still prevents the copy.
By reading, a file system without holes keeps such copies in its headroom until their source segment is empty.

**Tests.** `PackedGarbageTest`, `test_deleted_data_is_freed_without_space_for_compaction[packed]`.
