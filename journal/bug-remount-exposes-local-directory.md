# Replacing a dead mount exposed the local directory

**Found by** a model testing the system.

**How it showed.** A job kept writing frames while a killed mount was started again. 3 of 73 fsynced frames ended up on the local disk, below the new mount; 797 of 860 if the cluster was unreachable for 3 s.

**Cause.** `mount` detached the dead mount first, and then connected to the cluster.

**Fix.** The new mount goes over the dead one. libfuse refuses a mount point that it cannot `stat`, so it mounts on a temporary directory, which is then bound to the path.
`MOVE_MOUNT_BENEATH` would leave no dead mount behind, but needs Linux 6.5.

**Cost.** Each crash leaves a dead entry in the mount table, until the last mount process at that path ends normally and removes them all.

**Still open.** `fusermount3` cannot mount over a dead mount. For users other than root, the dead mount is now detached only after the connection, which leaves a gap of a few milliseconds.

**Test.** `test_replacement_of_a_dead_mount_never_exposes_the_local_directory` in `tests/cluster/test_mount_results.py`.
