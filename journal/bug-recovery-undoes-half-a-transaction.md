# `admin recover` undid one half of a transaction

## Symptom

Found by a model testing the operator's procedures, after the loss of 5 voters and a recovery from 4 that lagged.

| Undone half | Result |
|---|---|
| A new directory's inode | Its name could never be deleted or used again |
| A rename's removal of the old name | Two names and one link. Removing either deletes the file, with its later writes |
| A rename's new name | The file has no name |

## Cause

A recovery rolls back one partition. The others keep no record of finished transactions, so nothing can undo or repeat them.

## Fix

The removal of a name no longer needs its inode, so `quorumfs rm` deletes a dangling entry.

`admin recover` ends with a scan of all partitions, and raises each file's link count to its number of names. Every existing mutation changes both
numbers alike, so this needed a new one: a `LinkInode` without a name, which only the node key may send. One scan can see both names of a concurrent
rename, so three must agree. A count is never lowered, and a wrong correction therefore leaves an orphan instead of deleting a file.

Cost: one to three scans, whose duration was not measured on a large cluster. While another partition has no leader, the command skips them after 2 s.

| Still open | Why |
|---|---|
| A removal before the correction, which a failed or interrupted command leaves to its repetition | The partition accepts changes once it has 5 voters. Refusing removals until the correction needs replicated state in all partitions; not built |
| A file without a name | A hard link in a directory for orphans would leave two links and one name. Lowering a count after a scan of a running cluster could delete a file; not built |
| A directory with two names | Its link count does not count names, and no mutation removes only an entry |

## Tests

`test_entries_of_lost_inodes_can_be_removed`, `test_file_of_a_half_undone_rename_survives_the_removal_of_its_old_name`.
`test_file_keeps_a_name_if_a_recovery_undoes_its_new_name` and `test_directory_of_a_half_undone_rename_has_one_name` are expected to fail.
