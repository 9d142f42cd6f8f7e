# A lossy recovery destroyed files that nobody had changed

**Symptom.** Four voters were down for a minute in which compaction ran. After `admin recover` from those four, 20 of 20 old files were unreadable.

**Cause.** The old segment was deleted once 5 voters had the swap. The recovery undid the swap, so the extents referred to deleted fragments.
Merges, and voters with a hung disk, had the same effect.

| Option | Verdict |
|---|---|
| The compactor waits for all voters before it marks | Not enough. Hints, the daily sweep and a new leader also mark, and a merge has no mark of its own |
| Every deletion waits for all voters | Simple, but one voter that is down would stop the freeing of deleted files |
| One "last swap index" per partition | A voter that fails just after a swap stops all deletions. A restore also restarts the log indexes |
| **One record per old segment, erased by an equal stamp once all voters have the committed entries** | Chosen. It reuses `check_replication` and the command that clears hints, and compares no indexes |

Rewrites stop while a voter lacks a swap, because further ones could only take space. (A first version checked all voters before each group even without a recorded swap, at the cost of a heartbeat.)
Rewrites for repair are the exception: with 9 metadata nodes and one of them
dead, damaged segments would otherwise stay damaged until a node is added. The wait allows 30 s of lag, so that one slow disk does not stop compaction.

`gc run` could skip its rewrites, fail, or replace the voter. It replaces it, as `backfill wait` does, because its caller expects free space.

**Cost.** A partition that cannot replace a dead voter is not compacted until `admin remove` or a new node.
`CompactionSkipsOnlySegmentsOfAnUnavailablePartition` had left a voter down, and now restarts it.

**Test.** `SwapRecoveryTest`, for compaction and merging with three kinds of lag. Its first version polled a cluster-wide metric every 100 us and took 281 s per case.
