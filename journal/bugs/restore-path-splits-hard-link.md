# `admin restore-path` split a hard link that was being created

Found by a model testing the operator's tools.

## Symptom

A backup ran while a job called `link` across partitions. In 5 of 12 such backups, the two names were restored as independent files. No bytes were lost.

## Cause

The reader of a backup completed the entries of decided transactions, but not their link counts. The copy looks for other names only if the count exceeds 1.

## Fix

It also applies an unfinished `ADD_LINK`. An unfinished `DROP_LINK` needs nothing: a count that is too high only keeps the inode in the copy's table.

## Test

`test_file_that_was_being_linked_is_restored_as_one_inode` failed 3 of 3 runs without the fix.
