# A recursive change of a flag succeeded without a part of its tree

**Found by** a model testing the operator's tools.

**How it showed.** `buffering -r off` exited with 0 and left 2,176 of 8,000 files buffered across a restore, and 7,744 beside a rename of their directory within the tree.

**The restore is fixed.** The command lacked the `RollbackDetector` that `publish` has. It now gives `aborted`. That costs one request to each member of partition 0.

**The rename.** The walk skips a directory that has moved, because it may have left the tree, and it never listed the new name. An entry that moves from an unlisted directory to a finished one is seen by no step.

| Option | Outcome |
|---|---|
| A second pass after each detected move | Misses the second case |
| A walk of a snapshot | Needs the node key, and a round through all partitions |
| A counter of the renames into each directory, and passes until none has changed | A proof, but by reading the command could never succeed on a large tree in which some job always moves files |
| Passes until one changes nothing | One entry that is moved twice escapes |
| Passes until two see the same ctimes of all directories, and at most 8 | Chosen |

Equal ctimes prove that the tree stood still between the two passes. In a tree that keeps changing, the command gives `busy` if the eighth pass still finds an entry with the old state.
The later passes list entries with their attributes, and change only those that need it.

In 40 runs, 8 threads moved one file each between two directories without a pause. 0.7.0 missed 64 of the 320 files, and this version none. No run failed.

**Remaining.** An entry that escapes all 8 passes is missed. At the measured 20% per pass, that is 3 in a million of such files, by extrapolation.

**Cost.** A quiet tree is listed once more, and a changing one 7 more times, with one query for each directory and each file of another partition. The first pass has one log entry per inode, and the others none. The memory is constant.

**Tests.** `test_recursive_flag_change_across_a_restore_fails` got status 0 without the fix. `test_recursive_flag_change_reaches_a_renamed_directory` and
`test_recursive_flag_change_reaches_a_file_that_moves_to_a_listed_directory` fail without the passes.
