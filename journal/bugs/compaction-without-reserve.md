# A cluster that 0.6.0 had filled stayed full

Found by a model testing stored data, as the lasting effect of [rewrites without a limit](rewrites-fill-the-cluster.md).

**Symptom.** After an upgrade, a cluster whose reserve was used up still gave `ENOSPC`, although much of its data was garbage. `gc run` gave `no_space`.

**Cause.** Only the deletion of a whole segment freed space, and that needed a copy of its live data on 14 nodes.

**Fix.** When compaction lacks space, the owner frees the unreferenced blocks of its sparse segments in place, by holes in the fragment files. Where live and dead stripes share every block, it copies a prefix that fits and frees that.

| Risk | Answer |
|---|---|
| A concurrent check seals the freed ranges again, and a later backup reports them as lost | The discard and the shrinking of the seal run at the start of the segment's check |
| A backup or a recovery needs the blocks | The conditions of a deletion: closed, no unconfirmed swap, no holder after the query of the references, and the lineage |
| A reader with old extents restarts only if the whole segment is gone | The owner waits for the default timeout of a read. This also covers mounts of 0.6.0 |
| A node of 0.6.0 lacks the request | The owner checks each node's version. The log and the stored formats are unchanged, so recovery needs no finalization |

**Rejected.** Writing beyond `storage.capacity_bytes` or into the journal's headroom: a real disk has no more space. That was [wrong](packed-garbage-without-reserve.md). Swapping with fewer than 14 shards would undo the promise of four losses.

**Wrong guess.** That a lack of space always gives `no_space`. A dead node counted as one with a reserve, so a repair that fit on no node was never freed. The new test for that case found it.

**Runs.** 0.6.0 filled real clusters with nodes of 20 MB, whose programs were then replaced without a finalization. Each ended at 1.40 to 1.41 times its live bytes, and survived four losses.

| Filled by | Writable again |
|---|---|
| Merging, to 99.5% | Within 18 s |
| Compaction onto a small node | Within 18 s |
| Merging under a backup | Within 18 s of the backup's release. Until then, both copies are live data |

**Regressions.** A model testing the first version found three.

| Find | Fix |
|---|---|
| The seal shrank first. After a node's crash the segment was not sparse any more, so nothing repeated the discard, and that node stayed full | The seal shrinks last |
| A mount reads extents of any age to merge a mapped page. Discarded blocks gave `unavailable`, so `msync` hung on a hard mount | For that reader, a range that five nodes lack counts as reclaimed |
| A restore returned the old seal, and each later backup reported its ranges as lost | A check removes sealed ranges that no file, backup or node has |

**Remaining.** A sealed segment with an unfinished relocation is skipped, because its seal would retire the old location. A node that is dead during a discard keeps that garbage until it returns. With 14 real nodes, it had freed it 30 s later.
A backup during an unfinished discard was [fixed later](backup-during-discard.md), and the seal now shrinks first again.

**Cost.** 12 s per round, only on a cluster that cannot compact. A fragment gets one range per run of live blocks. The file system must support `FALLOC_FL_PUNCH_HOLE`.

**Tests.** `ExhaustedReserveTest`, `RepairThatFitsOnNoNodeIsReportedAndFinishesAfterADelete`, `test_exhausted_reserve.py`.
