# Lease recovery commits a write with 10 or 11 shards

**Found by** [model checking](../experiments/write-lease-model.md#counterexamples-to-the-proposed-rules), and reproduced in a simulation.

**Symptom.** A holder failed during an append that had missed four nodes, which were then down. Recovery committed the append. After one more loss its bytes were unreadable, although the four nodes returned. All acknowledged bytes stayed readable.

**Cause.** The silent nodes might hold two more shards, and the append would then have been acknowledged.

**Not fixed.** It needs `client.use_write_leases`.

| Rule | Verdict |
|---|---|
| Drop the write | Loses an acknowledged one while nodes are only unreachable |
| Wait for 12 shards | Was built first. The file then stayed unavailable after 2 losses, if the write was on exactly 12 nodes |
| Rebuild on other nodes before the commit | Not built. It needs 12 running nodes, and backfill does the same after the commit |

The commit waits 2 s, so that a connected holder can still refuse the write. A new leader has no connection to an idle holder, and so refuses other clients' writes for that long.

**Tests.** `WriteThatIsRecoveredWithTenShardsSurvivesOneLoss` and `WriteSucceedsAfterAnIdleHolderLosesItsLeaderAndThreeNodes` of `LeaseRecoveryTest` are expected to fail.
