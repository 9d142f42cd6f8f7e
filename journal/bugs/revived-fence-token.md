# The rollback of a node's memory could drop a leased append

**Found by** a model that listed what [the models of write leases](../experiments/write-lease-model.md) do not check. It was not reproduced on real processes, which would need snapshots of virtual machines.

**Symptom.** Twelve nodes acknowledge an append, and one of them resumes from an older snapshot. If the holder then fails, recovery drops the append, although 11 shards exist.

**Cause.** A node proves that it has lost nothing by an incarnation in its memory, which the snapshot restores. Three continuous nodes without the shard then seemed to prove that the append was never acknowledged.
A rollback also undoes a fence, so three fenced nodes did not stop the holder.

**Fix.** Recovery first rebuilds every write that has 10 shards, whatever the incarnations say. It ends a lease only with 5 fenced nodes.
Cost: more unacknowledged appends apply, and a rebuild that fails is tried three times.

Ignoring incarnations altogether was rejected: one silent node would then block a file for five minutes whenever its holder failed after sending nine shards.
So a rolled-back node together with two silent ones can still drop an append, as can a rolled-back node when all three rebuilds fail.

**Tests.** `LeaseRecoveryTest.DecodableWriteIsRebuiltAlthoughThreeContinuousNodesLackIt` and `LeaseRecoveryPlanTest.HolderIsFencedOnlyIfTwoRevivedTokensGiveNoQuorum`. The spin models lack these rules.
