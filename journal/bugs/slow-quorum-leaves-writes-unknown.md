# Writes are unknown while five voters need over 1 s per sync (reduced, open)

**Found by** a model that fixed [the circuit breaker](circuit-breaker-stays-open.md).

**Symptom.** With syncs of 1.15 s on five followers, four clients had 26 acknowledged, 54 refused and 11 unknown writes in 30 s.

**Cause.** A follower syncs one batch at a time. An entry that arrives during a sync needs up to 2.3 s, and once it is appended only a quorum can decide it.

**Fix.** The leader measures how long its commit index takes to advance. After two rounds of over 0.5 s, it refuses a commit that would miss its deadline, before it appends it.
The same run then had 33 acknowledged, 41 refused and 3 unknown writes. All three were sent during the first slow sync.

The first version left 1 of 40 simulated writes unknown in some runs. Wrong guess: the syncs of a second partition. In fact two entries of one sync were committed 4 ms apart,
and that short round ended the prediction. Such rounds are now ignored, and 32 runs with different start times had no unknown write. The run above had the first version.

A model testing this fix found that it starved hard mounts: with syncs of 2 s beside other mutations, every attempt was refused. A commit now says that its client waits for the settlement, and is then always appended.

**Cost.** When the disks recover, commits can be delayed or refused for 1 s after the last slow round, unless another entry shows the recovery first.

**What remains.** Nothing predicts the first slow rounds. The syncs of other groups have [their own entry](sync-of-another-group-leaves-writes-unknown.md).
A write that needs two such syncs cannot succeed within 2 s.
With write leases and syncs of 2 s, a hard mount's append waits until the fault ends, as it did before this fix. The probable cause is the fixed timeout of 2 s for a lease's release. No fix was tried.

**Tests.** `WriteBehindARunningSyncIsRefusedInsteadOfUnknown` (7 of 40 unknown without the fix), `WriteThatWaitsForItsSettlementIsNotRefused` and `CommitTimeEstimatorTest`.
`test_writes_succeed_while_a_majority_of_voters_needs_over_a_second_to_sync` and `WriteLeaseEndsWhileEachSyncTakesOverTwoSeconds` are expected to fail.
