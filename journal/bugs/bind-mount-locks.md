# Locks on mapped files failed on a bind mount

**Found by** a model testing the fix of [mappings under locks](mappings-under-locks.md), which caused it.

**How it showed.** After `mount --bind MOUNT/project TARGET; umount MOUNT`, such locks gave `EOPNOTSUPP`, and SQLite in WAL mode reported a locked database.

**Cause.** A lock drops the cached pages through system calls on the mount's own root, and the mount knew only its original path.

**Fix.** The hidden directory of a refresh resolves in any directory. If the original path fails, the mount uses a bind mount from `/proc/self/mountinfo`.

A mount that is detached, covered or left in another namespace is not listed there. It is found through `/proc`, in the mount tables, working directories and descriptors of its callers.
A root mount's clone is now made at the first open instead of 1 s later, and removed 0.1 s after the last close.

**Cost.** That search per refresh, only on such a mount.

**Still open.** A mount without a clone whose callers hold only files. The update of `..` needs the root; climbing to it from a caller's directory ends in the covering mount if there is one.
In Linux 6.12.124, `open_by_handle_at` cannot supply a directory to an unprivileged mount, because it needs `CAP_DAC_READ_SEARCH`. Holding a plain descriptor of the root while files are open was not tried:
RELEASE is asynchronous, so an `umount` directly after the last `close` could fail as busy.

**Tests.** `tests/cluster/test_bind_mounts.py` and `test_detached_mounts.py`, whose open cases are expected to fail.
