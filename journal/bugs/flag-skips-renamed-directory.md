# A recursive change of a flag succeeded without a part of its tree

**Found by** a model testing the operator's tools.

**How it showed.** `buffering -r off` exited with 0 and left 2,176 of 8,000 files buffered across a restore, and 7,744 beside a rename of their directory within the tree.

**The restore is fixed.** The command lacked the `RollbackDetector` that `publish` has. It now gives `aborted`. That costs one request to each member of partition 0.

**The rename is still open,** and no fix was built. The walk skips a directory that has moved, because it may have left the tree, and it never lists the new name.
A second pass after each detected move would cover the finder's case. It would not cover an entry that moves from an unlisted directory to a finished one, which no step sees.
That needs a walk of a snapshot, or passes until one changes nothing.

**Tests.** `test_recursive_flag_change_across_a_restore_fails` got status 0 without the fix. `test_recursive_flag_change_reaches_a_renamed_directory` is expected to fail.
