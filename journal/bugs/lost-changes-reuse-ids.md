# After the procedure for lost committed changes, new files have wrong contents

Found by a model testing the operator's procedures.

**How it showed.** Three voters were rolled back, and the partition elected a leader that lacked 40 files. After the manual's steps, 14 of 40 new files returned other bytes, while `fsck` reported nothing. An old name in another partition opened a new file.

**Cause.** The partition allocated the lost segment and inode ids again. The storage nodes still had fragments under those segment ids, whose checksums were valid.
`admin recover` retires such ids with a new epoch, but it refused a partition that has a leader.

**Fix.** `admin recover N --yes --lost-changes` runs the same recovery on a partition with a leader, and the procedure has it as a step. The procedure begins by stopping the clients.

Detecting the case without a flag was rejected: the only evidence is a stopped replica, which the earlier steps erase, and which does not join a new lineage while it is stopped.

**What remains.** Files that are written between the wrong election and that step can have wrong contents. A node that has another value for a shard answers `conflict`, but the client can have 12 acknowledgements before that answer.
Three rolled-back voters are outside the fault model.

**Tests.** `tests/cluster/recovery/test_lost_changes_procedure.py`. Both tests failed without the new step.

**Cost.** The procedure has one more step, and stops the clients.
