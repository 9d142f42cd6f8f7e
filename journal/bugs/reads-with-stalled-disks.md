# Reads failed with one hung disk or two paused nodes

**Found by** a model testing the runtime and the data path.

**Symptom.** With one hung disk, the 33rd read of a client that also wrote gave `EIO` after 10 s, although 13 shards were readable. With two paused nodes,
so did the read of a log whose records lacked three different shards.

**Cause.** Once the hedge tokens were used, a shard became late only if its whole node was silent. And a batch was split only after its attempt had
waited 3 s for the paused nodes, at each of up to nine levels.

**Fix.** A shard is also late after 800 ms of its own, if at most four are that slow. With more, parity cannot help, and the likely cause is the reader's link.
A batch with missing shards is split as soon as only late ones are pending. The halves inherit the late shards, and fail at the first stripe that needs one. The undivided batch then waits.

**Failed attempt.** At first the halves ran concurrently, and each single stripe waited. A model testing the fix found that a log whose stripes all lack the same two shards then
flooded three slow disks with 1,023 requests per batch, and gave `EIO`. `StripesThatAllNeedASlowDiskAreNotReadOneByOne` covers that.

**Cost.** A read of a hung disk takes 0.8 s until the disk counts as failed. A small read behind a queue of over 0.8 s asks all 14 nodes.

**Tests.** `ReadUsesParityForAHungDiskWhoseNodeAnswersWrites` and `StripesThatLackDifferentShardsAreReadWithTwoSilentNodes`.
