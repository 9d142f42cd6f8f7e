# Replaced voters and three old disks undid a write and a delete

**Found by** a model that tried suspected faults on a real cluster.

**Symptom.** Four voters were off, and `backfill wait` replaced them. After a power loss they started first, with three voters whose disks were rolled back. These seven elected a leader
of the old membership, which listed a deleted file. When the other nodes started, the four deleted their replicas, and the partition had no leader.

**Cause.** The four had intact but old logs, and counted among the six answers of a [recovery poll](../decisions/raft-restart-rule.md). Nothing on these seven disks differs from an ordinary
cold start, so no rule within the group can help.

**Fix.** The cluster map knows the replacement, and every node stores it. A node that has started answers no poll until it has the newest map of ten nodes or is confirmed by the
controller, and then only as a member. Four replaced and four rolled-back nodes are eight, so ten include two that know. Waiting only for the controller would leave the controller's own group unprotected.
`restart_rule.pml` has the case with seven voters, three of them replaced and three rolled back.

An intact replica could also miss such a loss, if the new leader offered it only a snapshot. Logs and snapshots now keep the first index of their last 256 terms, which the follower compares with its committed entries.
It still misses a loss if both histories gave the same term the same first index, or if the loss is older than those terms.

**Cost.** A cold start needs ten running nodes, as reading any data does.

**What cannot be fixed.** Suppose that a restart may end with the answers of n voters, itself included. A commit is on five voters. If k of them are rolled back, those k and the
other four have the same disks as if it had never happened. So surviving k rollbacks needs n > 4 + k: 8 for three, and 9 for four. Restarting after four losses needs n <= 5, and after three n <= 6.
No n does both, and 7 is the lowest that survives two rollbacks. So three rollbacks beside four lagging voters that were not replaced still lose changes, and a restart with three or four lost voters still needs `admin recover`.

**Second check,** by another model. The argument holds, and the code has that bound: `get_poll_size(9)` is 6 others, and `has_enough_responses` counts only those with a log.
With four voters lost, the restarted one and the other four cannot tell that state from one in which it is rolled back, and the lost four hold a commit with it. So even one tolerated rollback excludes that restart.
With three lost, one restart leaves five running voters, which keep or elect a leader; only a second restart stops the group.
The argument assumes that a replica knows nothing but its disk. A record in `/run` of its last term and log position would prove a disk current after a restart of only the process. It would not help after a reboot, and was not built, because it changes the restart rule and its model.

**Tests.** `tests/cluster/test_voter_losses.py`, where those two cases are expected to fail, and `ConflictTest.SnapshotOfALaterLeaderStopsReplica`.
