# `..` of a moved directory is the old parent while that changes (not fixed)

**Found by** a model testing the mount.

**How it shows.** Four local processes create and remove directories in the old parent. After another mount has moved a directory, `..` of its descriptor is the old parent.

**Cause.** The kernel resolves `..` from the dentry. Only a lookup of the new name moves that, and `__d_unalias` gives up unless `inode_trylock_shared` gets the old parent's lock. The changes hold that lock without a gap.
The mount's only request is the directory's GETATTR, which it delays for 2 s.

| Attempt | Result |
|---|---|
| Delay the GETATTR for 10 s | `..` was still the old parent, after 10.1 s |
| Fail it with `EIO` after 2 s | `..` gave `EIO`, but so did `stat` of a file in the directory, because the request does not name the next component. Every job in that directory would fail |

Holding the changes back was not built. Their GETATTR requests come both before and under the lock, and a delay of the second kind keeps it held.

**Cost.** None, because nothing was kept.

**Test.** `test_parent_follows_a_move_while_the_old_parent_changes` is expected to fail.
