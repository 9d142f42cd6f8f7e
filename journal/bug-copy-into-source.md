# A recursive copy into its own source never ended

**Found by** a model comparing the commands with coreutils.

**Symptom.** `put -r MOUNT/shots /shots` and `get -r /shots MOUNT/shots` created `shots/shots/shots/...` until they were killed. `put MOUNT/log /log` replaced
the file by its own copy, which fences its writers. `cp` refuses all three.

**Cause.** Only `get` of a file checked whether the two paths were the same inode.

**Fix.** Both commands compare the source with the destination and, for a directory, with its ancestors. That costs `put` one path resolution per ancestor.
An inode on a mount is recognized by its number and access time. Those are equal for the roots of all clusters, so a root must also have the same change time.
A copy of the root is therefore not refused if an entry of the root changes at that moment, or a mount still shows the time before such a change.
Neither is the copy of a local directory that contains the mount point.

**Test.** `tests/cluster/test_copies_into_source.py`.
