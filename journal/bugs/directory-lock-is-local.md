# Two mounts lock one directory exclusively (not fixed)

**Found by** a model reproducing suspected faults.

**How it shows.** `flock(LOCK_EX | LOCK_NB)` on one directory succeeds on two mounts.

**Cause.** `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, so the `flock` system call uses `locks_lock_file_wait`, which is local (read in 6.12.124, observed on 7.3).

**Why it stays.** The mount receives no request, so it can neither forward nor refuse the call. The OPENDIR before it is that of any listing. Polling `/proc/locks` would learn of a lock only after its grant.

**Second check,** by another model, against 6.12.124. The argument holds. `fuse_init_inode` gives every directory those operations, whatever the mount's flags; `FUSE_FLOCK_LOCKS` and `FUSE_POSIX_LOCKS` are read only by the operations of files.
Before `locks_lock_file_wait`, the call can fail in two ways. It needs `FMODE_READ` or `FMODE_WRITE`, which every open directory has. And it calls `security_file_lock`, so a site's SELinux or AppArmor policy can refuse it, but a mount cannot.
`vfs_lock_file` falls back to `posix_lock_file` in the same way, where a directory can take only shared locks.

**Test.** `test_directory_lock_excludes_another_mount` in `tests/cluster/test_kernel_cache_limits.py` is expected to fail.
