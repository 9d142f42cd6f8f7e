# One slow disk stopped backfill after a relocation

**Found by** a model that checked histories of requests against the promises.

**Symptom.** Two of 15 nodes stopped, and one returned after its fragment had moved. While a third node's disk took 300 ms, a write stayed at 13 shards with 14 nodes up.

**Cause.** The returned node was still an old location of another shard index, so only a rewrite could use it. The planner requested one only with 14 nodes that were not slow.

**Fix.** A slow node is left out only if its own fragment of that segment makes no progress or cannot move, because it would then block each new segment too.
Cost: such a rewrite runs at the speed of the slowest node.

**Test.** `BackfillTest.SlowNodeDoesNotPreventTheRewriteOfABlockedSegment`.
