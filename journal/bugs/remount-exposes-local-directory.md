# Replacing a dead mount exposed the local directory

**Found by** a model testing the system.

**How it showed.** A job kept writing frames while a killed mount was started again. 3 of 73 fsynced frames ended up on the local disk, below the new mount; 797 of 860 if the cluster was unreachable for 3 s.

**Cause.** `mount` detached the dead mount first, and then connected to the cluster.

**Fix.** The new mount is attached beneath the dead one, which is then detached. libfuse refuses a mount point that it cannot `stat`, so it first mounts on a temporary directory.

**A first version** always mounted over the dead mount, and removed that at its own exit. A script's `ls` directly after `umount` then got `ENOTCONN`.

A model testing the clients found that a dead mount behind a symlink was not replaced at all. The path is now resolved with `realpath`, which needs no `stat`.

**Cost.** `MOVE_MOUNT_BENEATH` needs Linux 6.5, so older kernels keep the first version's behaviour, and one dead entry in the mount table per crash.

**Still open.** `fusermount3` cannot mount over a dead mount. For users other than root, the dead mount is now detached only after the connection, which leaves a gap of a few milliseconds.

**Test.** `test_replacement_of_a_dead_mount_never_exposes_the_local_directory` in `tests/cluster/test_mount_results.py`.
