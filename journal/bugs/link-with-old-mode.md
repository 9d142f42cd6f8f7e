# A link by descriptor into the root was checked against the old mode

**Found by** a model testing the mount. Fixed in 0.8.0.

**How it showed.** Another mount removed a file's ACL and set the mode 0600. On a new mount, another user still linked the file into the root, through `/proc/self/fd` of an `O_PATH` or write-only descriptor. After a grant by an ACL, the call gave `EPERM`.
A link by path, into a subdirectory or with a readable descriptor was right, as was one after `chmod` or `chown` alone.
A build without [the shorter wait of such a link](link-waits-for-its-own-lock.md) gave the same answers after 2 s, so that change is not the cause.

**Cause,** by reading and from those controls. `evict_cached_acls` makes the kernel discard the reply to the permission check's GETATTR, and leaves the mode to a refresh. A mount's first refresh needs the root's lock, which the link holds.

**0.7.0 had no fix.** These were rejected by reading, and none was built:

| Option | Reason |
|---|---|
| Keep the reply and skip the eviction, as for directories | Another thread can restore the old ACL before the reply, which would then apply to opens too |
| Fail that GETATTR | Users who may link the file would get `EPERM` |
| Check `fs.protected_hardlinks` in the mount | A second implementation of the kernel's check, which cannot correct a false `EPERM` |

**Fix.** The first option, but the eviction is only postponed. If the refresh needs the root's lock and a GETATTR of the file is in progress, its reply is kept, and the refresh evicts the ACL when it ends.
Every other permission check waits for that refresh, so it cannot use a restored ACL. The link's own check has the new mode from its reply. The rule reads nothing from `/proc`.

Looking the hidden directory up again after each eviction was not built: a background call on the mount can make `umount` give `EBUSY`.

**Not covered,** by reading, and only while the hidden directory is not cached: another call first learns of the change while the link's GETATTR is still in the kernel's queue, or another thread's permission check restores the old ACL during it.

**Cost.** One scan of the mount's pending requests when an ACL has changed, until its first refresh. Nothing in the cluster.

**Test.** `test_link_by_descriptor_follows_the_change_of_an_acl` failed for the root without the fix, both for a lost and for a gained access.
