# `rm -r` emptied a directory that had moved out of the tree

Found by a model testing the libraries and file commands.

## How it showed

A directory was renamed to safety during `rm -r`. It was emptied, including a file that was written after the rename, and the command exited with 0.

## Cause

The traversal used the inode ids of a listing page, and never looked their names up again.

## Fix

Before each entry and after each page, `rm` and `buffering` look up every directory between the argument and the entry, and require the listed inodes.
Directory leases answer that locally, and a rename recalls them. With `client.use_read_leases = false` it costs one lookup per level and entry.
Removals that were sent before the rename returned can still apply, as with coreutils.

## Rejected or failed

The report suggested one lookup before descending and one per page. That misses a moved ancestor, and deletes up to 1,024 entries after the rename.

## Test

`test_rm_leaves_a_directory_that_moved_out_of_the_tree` in `tests/cluster/test_file_command_safety.py`.
