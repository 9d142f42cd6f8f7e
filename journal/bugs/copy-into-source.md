# A recursive copy into its own source never ended

**Found by** a model comparing the commands with coreutils.

**Symptom.** `put -r MOUNT/shots /shots` and `get -r /shots MOUNT/shots` created `shots/shots/shots/...` until they were killed. `put MOUNT/log /log` replaced
the file by its own copy, which fences its writers. `cp` refuses all three.

**Cause.** Only `get` of a file checked whether the two paths were the same inode.

**Fix.** Both commands compare the source with the destination and, for a directory, with its ancestors. That costs `put` one path resolution per ancestor.
An inode on a mount is recognized by its number and access time. Those are equal for the roots of all clusters, so a root must also have the same change time.
That misses a root whose entries are changing, and a local directory that contains the mount point. So, like `cp`, a copy also reports its destination when it meets it in the source, and skips it.

**Test.** `tests/cluster/test_copies_into_source.py`.
