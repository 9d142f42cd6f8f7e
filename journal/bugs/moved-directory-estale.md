# Live files gave `ESTALE` after another mount had moved their directory

**Found by** two models, one testing the mount and one running real programs on it. A third measured the candidates.

**How it showed.** 37 of 60 opens by the new path failed while the old parent was busy, and a rename of the moved directory always failed. A directory that had moved below its former child gave `ELOOP`.

**Cause.** The lookup returned the directory's old node id, so the kernel had to move its dentry. `__d_unalias` only tries the rename mutex and the old parent's lock, each of which is held for a whole commit. The kernel repeats the call once.

**What failed.** Invalidating the old entry failed 276 of 1,349 times with a file open in the directory, and deadlocked with a rename back. Always giving a new id never corrected `getcwd`.

**Fix.** The old id first, and a new id in the repetition and for renames. See [the design](../../docs/design/kernel-caches.md#moved-directories).

**Cost.** After a new id, the kernel has two inodes for the directory, with separate `flock` locks and `inotify` watches. If a holder of the old one moves it into place, `getcwd` fails for holders of the new one.

**Tests.** `test_moved_directories_are_usable_while_their_old_parent_is_busy` and the two after it in `tests/cluster/test_renames_across_mounts.py`.
