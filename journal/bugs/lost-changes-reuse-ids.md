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

## The controller kept a split map

Found by a model testing this procedure.

**How it showed.** After the steps for a controller that had lost changes, `credential revoke` succeeded while the key still wrote. New backups counted as expired, and running nodes stayed `down`.

**Cause.** The nodes had the lost map, and ignored the controller's lower versions. The recovery step existed only for partitions.

**Fix.** `admin recover controller --yes --lost-changes` runs the controller's recovery although it has a leader. That already starts from the nodes' newest map, plus a margin of versions.

**Cost.** What the controller committed between the loss and that step is discarded if the nodes never accepted it.

**Test.** `test_controller_continues_from_the_map_of_the_nodes`.

## A retained backup was restored without its data

Found by the same model.

**How it showed.** After the procedure, `admin restore` accepted the last backup before the loss. Its newest files had no shards.

**Cause.** Until the recovery marks the backups with `precedes_recovery`, the sweep deletes the fragments of segments whose records were lost. A restore looked for its data only with a backup of format version 1.

**Fix.** It also looks for the data of each backup that precedes a recovery. Doing so always was rejected, because it lists every fragment while the partitions are suspended.

**What remains.** That data is still swept, and a restore before the recovery step is not checked.

**Cost.** Such a restore lists the nodes' fragments twice. It needs `--allow-expired` if a segment has fewer than ten shards on the nodes that are up.

**Test.** `test_backup_whose_data_was_swept_is_refused`.
