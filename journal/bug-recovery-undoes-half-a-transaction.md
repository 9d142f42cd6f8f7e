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

The renames are still open, and no fix was built. `fsck` reports them, and the manual has the safe steps. A fix would have the recovery
scan all partitions, correct the link counts and give orphans a name, before the partition accepts changes. That needs a new kind of
mutation.

## Tests

`test_entries_of_lost_inodes_can_be_removed`. `test_file_of_a_half_undone_rename_survives_the_removal_of_its_old_name` is expected to fail.
