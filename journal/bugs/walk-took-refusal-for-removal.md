# A conversion skipped the tree of an unfinished `unpublish`

Found by a model testing volumes and mirrors.

## Symptom

The volume was `ready`, but thousands of files stayed in the enclosing one, and its snapshots had entries without inodes.

## Cause

The listing's `file_gone` was taken as a removal by another client. `ls -l`, `write-once -r` and its relatives did the same for a lost inode.

## Fix

`ignore_error_if_removed()` looks the entry up again, and ignores the error only if it is gone or names another inode. The conversion fails in its first pass, which changes nothing.

## Tests

`ConversionRefusesAPublishedTreeThatIsBeingRemoved`, `test_entries_of_lost_inodes_can_be_removed`

## Cost

One lookup per entry that is removed during a walk.
