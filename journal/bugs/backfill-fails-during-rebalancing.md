# Repair and `gc run` fail in the rebalancing simulation

Found by a model running new seeds of `FaultsDuringMovesLoseAndLeakNothing`. Both seeds have compaction off, so the workload fills the cluster. Neither lost data.
Both still failed at `f44eb44`. Any change of the code shifts a seed, so each cause has a test of its own in `repair_reserve_test.cpp`.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 941095 | Clients had filled the space that the repair of 2 wiped nodes needed | The [repair reserve](../decisions/repair-reserve.md) | `FullClusterRepairsTwoDeadNodes` |
| 941095 | After `no_space`, the planner moved a fragment back to a target that had failed in the same way: 382 relocations rebuilt 0 bytes | It returns only if the map shows enough space there | `RepairWithoutSpaceDoesNotAlternateBetweenTargets` |
| 941134 | A node that was not full refused a merged shard that exceeded its free space, and that failed the whole run | Merging is optional, so `no_space` only ends that step | `ReclamationSucceedsIfAMergedShardDoesNotFit` |

One effect remains on nodes whose reserve is smaller than one shard, which are those below 9 MB. A segment that cannot be repaired is rewritten again and again, and each failed attempt leaves garbage until the next reclamation.
