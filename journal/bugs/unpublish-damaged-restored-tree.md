# `unpublish` damaged the tree that a restore had returned

**Found by** a model testing the operator's tools.

**How it showed.** `admin restore` ran while a mistaken `unpublish` was running or paused. Up to 128 of the 1,500 restored directories then gave `ESTALE` at their published paths.
`fsck` found nothing, and `publish` did not repair them.

**Cause.** `unpublish` sets the permanent flag `is_removing` by inode id, after a check of the path that could precede the restore.
The restored partition refused the request's old epoch, but `MetadataSession` sent it again with the new one. `RollbackDetector` ran only at the end.

**Fix.** That request carries the epoch in which the command began. Before each attempt, the session gives `aborted` if its map has a later rollback epoch.
With an older map, the partition refuses the request, so no window remains. `volume delete` does the same for published directories.
A call of `RollbackDetector` before each directory was rejected by reading: a pause between it and the request would keep the bug.

**Cost.** The command also stops after a restore that is cancelled, and at once after the recovery of any partition. Repeat it then. A tree that is already damaged needs the restore again.

**Test.** `test_unpublish_leaves_the_restored_tree_intact` failed in 3 of 3 runs without the fix. A first version with 450 directories and slow disks passed without it, and was replaced.

**The first rename** to `.unpublishing-N` lacked that epoch. A restore during the resolution of the path let it rename the restored tree, and the next request then gave `aborted`.
It now carries the epoch too, at no cost. `RemovalThatARestoreAbortsLeavesTheNameOfItsTree` fails without that.
