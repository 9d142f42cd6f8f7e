# The check for an unmounted disk missed a path with a symbolic link

Found by a model testing the operator's tools.

## Symptom

`/etc/fstab` listed `/srv/disk1`, and `/srv` was a symbolic link. The node formatted the directory below the bare mount
point.

## Cause

It compared a canonical path with the unresolved one.

## Fix

The parents of each mount point are resolved too.

## Tests

`DirectoryCheckTest`.
