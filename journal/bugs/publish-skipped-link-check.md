# `publish` skipped the link check below a renamed directory

**Found by** a model testing the operator's tools.

**How it showed.** A directory was renamed within the tree during the check of `publish`. A file below it had a link outside the tree, and was published without `--allow-shared-links`.

**Cause.** The check used `visit_unmoved_entries`, which skips a directory that has moved, so that a command does not change what has left its tree. The publication then found it under its new name.

**Fix.** The check changes nothing, so it follows a directory wherever it moves. Only a removed directory is skipped.

**Limit, by reading.** The check is no snapshot. It can miss a link that is created meanwhile, and it misses or counts twice an entry that moves between two directories of which it has listed one.

**Cost.** A shared link in a directory that leaves the tree during the check can cause a refusal.

**Test.** `test_shared_link_is_found_below_a_directory_that_is_renamed`, which failed in 3 of 3 runs without the fix, and `test_removed_directory_is_no_error`.
