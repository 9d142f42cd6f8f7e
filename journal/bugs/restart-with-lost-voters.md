# A restart beside four lost voters leaves no leader (open, no fix is possible)

**Found by** a model testing site failures.

**Symptom.** Four of nine voters are lost, and a fifth restarts. The group has no leader until one of the four returns.

**Cause.** A restarted voter cannot tell whether its disk is old, so it first polls six others. Only four answer.

**Why no fix is possible.** The five receive the same messages if the four are only cut off, have committed a write with the fifth, and the fifth has then returned to an older disk.
Any rule that elects a leader in the first case loses that acknowledged write in the second, after a single lost disk.
[The decision](../decisions/outages-that-the-invariants-require.md#one-voter-restarts-while-four-are-down) has the rejected alternatives. The poll of five, which the first versions had, lost a write with two old disks [on real processes](../decisions/raft-restart-rule.md#two-old-disks), and would not end here either.

**Cost.** None, because nothing changed.

**Test.** `test_partition_survives_a_restart_with_four_lost_voters` is expected to fail.
