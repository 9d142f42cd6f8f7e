# A failed `put` deleted another client's file, or left its own unreported

Found by a model testing the libraries and file commands.

## How it showed

A second `put` stored the same path and succeeded. The first then failed and deleted that file. In an outage of all nodes, a partial file stayed under its final name, and the error did not say so.

## Cause

The cleanup removed the entry by name and ignored the result.

## Fix

`RemoveEntry` has an `expected_inode_id`, which the partition checks. If the removal fails, the error names the partial file; no client can remove it while its partition is down.
A final rename with an unknown outcome is followed by a lookup, so a `put` whose replacement was applied succeeds. That last case came from reading and has no test.

## Rejected or failed

A temporary name for new files too would leave the partial file under a hidden name. It was not built, because the manual promises that a new file is visible while it is written.

## Test

`test_failed_put_leaves_the_file_of_another_put` and `test_put_names_a_partial_file_that_it_cannot_remove` in `tests/cluster/test_file_command_safety.py`.
