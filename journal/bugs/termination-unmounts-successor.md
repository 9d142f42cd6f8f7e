# SIGTERM to an old mount process unmounted its successor

**Found by** a model testing the mount.

**How it showed.** After `fusermount3 -uz`, a new mount at the path and SIGTERM to the old process, writes and `fsync` at the path succeeded on the local disk.

**Cause.** `fuse_session_unmount` unmounts by path while its connection is alive. The pid file was removed by path too.

**Fix.** The process records its mount's device number, and closes its connection. Only if the path still had that number does it unmount, and only mounts that are dead. It removes the pid file only if that holds its own id.

**Cost.** A mount that another one covers stays in the mount table, dead. Linux cannot unmount by id, so a replacement in the microseconds between the check and the unmount is not detected.

**Test.** `test_termination_of_a_detached_mount_leaves_its_successor` in `tests/cluster/test_mount_results.py`.
