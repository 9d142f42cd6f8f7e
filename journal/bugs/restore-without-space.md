# `admin restore` filled the metadata disks

Found by a model testing the administrative commands.

## Symptom

It discarded the working state, and the partition then had 1 of 9 voters and accepted no change.

## Cause

Nothing compared the backup's size with the members' free space.

## Fix

Nodes report that space. The command refuses a backup for which over two members of a partition lack it.

## Tests

`test_restore_is_refused_until_the_members_have_space`

## Cost

The estimate ignores compression, so `--allow-low-space` overrides it. A disk that fills during the restore still stalls it.
