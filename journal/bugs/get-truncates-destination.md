# `get` truncated its destination first

Found by a model testing the libraries and file commands.

## How it showed

`get` onto the source itself, through a mount, cut a file from 96 to 4 MiB. Any `get` that failed midway destroyed the previous local file.

## Cause

The destination was opened with `O_TRUNC`, or unlinked with `-r`.

## Fix

Files, symlinks and hard links are prepared under a temporary name and renamed. Pipes, devices and paths such as `/dev/stdout` are still written in place.
A destination on FUSE with the inode number and access time of the source is refused. The costs: `get` needs write permission on the directory, and other hard links keep the old contents.

## Rejected or failed

The rename alone keeps the bytes in the reported case, but it would fence the writers of the source and lose their appends during the copy.

A model testing the first version found two regressions. The new file took the mode of the old one without its ACL, so the mask became the group's
permission; extended attributes are now copied. And `get /f - >> MOUNTPOINT/f` read its own output without end; standard output is now checked too.

## Test

`test_get_refuses_to_overwrite_its_source` and `test_failed_get_keeps_the_old_file` in `tests/cluster/test_file_command_safety.py`.
