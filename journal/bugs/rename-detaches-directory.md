# A rename of a file gave its directory a second kernel inode

**Found by** a model testing the fix of [competing renames](../../docs/design/kernel-caches.md#renames), which caused it.

**How it showed.** One mount renamed a directory, and another first used the new name in `rename("new/a", "new/b")`. There, `getcwd` kept the old path, an `inotify` watch missed creations,
and two exclusive `flock` calls on the directory succeeded.

**Cause.** Every lookup by a rename that found a known directory under a new name got a new node id. A lookup does not say which component of which path it resolves.

**Fix.** The mount reads both paths from the caller's memory. Ancestors keep their id, and so does a source under its old parent or in the directory of the target.

**Cost.** Two reads of the caller's memory in such a lookup.

**Still open.** A caller that cannot be inspected, a name that equals the target's last component, and a source under a new parent that is moved on, for which the kernel holds the rename mutex. The old id would let two renames succeed, or give `ESTALE`.

**Tests.** `test_ancestor_of_a_rename_keeps_its_kernel_inode` and `test_source_of_a_rename_keeps_its_kernel_inode` in `tests/cluster/test_renames_across_mounts.py`. `test_directory_that_is_moved_again_keeps_its_kernel_inode` and the `pid_namespace` cases are expected to fail.
