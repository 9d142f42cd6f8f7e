# Appends to leased files got `outcome_unknown`

**Found by** two models, testing leases and histories.

**Symptom.** With the leader and two storage nodes paused, an append to another client's leased file was unknown. So was the holder's own append after all nodes had been killed.

**Cause.** In the first case, the append had gone unanswered to the old leader. The new one refused it while recovery waited, but a refusal says nothing about an earlier attempt, and the client sends no abort
after a change of leader. In the second, the holder cannot know that its datagrams reached nobody, and recovery would commit any write that it finds.

**Fix.** [By default there are no write leases](write-lease-default.md). A leader that refuses a repeated mutation just before its deadline now aborts it, which makes the refusal definite. An abort from the client
after every change of leader would add requests to a leader that is only overloaded.

**Still open, with write leases.** In the first case the append is refused although 12 nodes answer, because recovery waits 2 s before it commits a write with 11 shards. The second case is inherent:
a cut-off holder cannot refuse what recovery may commit.

**Tests.** `LeaseRecoveryTest.WriteThatWaitsForRecoveryOnANewLeaderGetsADefiniteResult`. `test_append_is_refused_when_no_node_runs` in `tests/cluster/test_lease_recovery.py` is expected to fail.
