# A mirror to a directory on a mount emptied a nested volume

Found by a model testing the operator's tools. The fix for targets that are volumes had missed directories on a mount, where a volume's root is no mount point.
The run deleted the volume's files, and only its `rmdir` was refused.

A mount now answers the unlisted attribute `quorumfs.volume_root`, which the run reads for each directory of its target. A mount of 0.6.0 does not.
Trying `rmdir` first would protect a volume that the source lacks, but not one whose name is a directory of the source.
The test is `test_run_does_not_enter_a_volume_in_its_target`.

A model testing that fix found that the steps before the comparison still changed files *below* such a volume, or below another mirror's target, because they open whole paths.
Each directory of a path is now checked. The tests are `test_run_does_not_enter_a_volume_that_replaces_a_directory` and `test_run_keeps_the_mirror_of_a_nested_volume`.

**Cost.** One `getxattr` per directory of the target.
