# Locks on mapped files failed on a bind mount

**Found by** a model testing the fix of [mappings under locks](bug-mappings-under-locks.md), which caused it.

**How it showed.** After `mount --bind MOUNT/project TARGET; umount MOUNT`, such locks gave `EOPNOTSUPP`, and SQLite in WAL mode reported a locked database.

**Cause.** A lock drops the cached pages through system calls on the mount's own root, and the mount knew only its original path.

**Fix.** The hidden directory of a refresh resolves in any directory. If the original path fails, the mount uses a bind mount from `/proc/self/mountinfo`.

**Cost.** One read of that file per refresh, only on such a mount.

**Still open.** A mount that remains only in another mount namespace. The update of `..` needs the root, so it does not use bind mounts.

**Tests.** `tests/cluster/test_bind_mounts.py`. The test of another namespace is expected to fail.
