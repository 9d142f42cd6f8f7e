# A link by descriptor into the root is checked against the old mode

**Found by** a model testing the mount. **Open.**

**How it showed.** Another mount removed a file's ACL and set the mode 0600. On a new mount, another user still linked the file into the root, through `/proc/self/fd` of an `O_PATH` or write-only descriptor. After a grant by an ACL, the call gave `EPERM`.
A link by path, into a subdirectory or with a readable descriptor was right, as was one after `chmod` or `chown` alone.
A build without [the shorter wait of such a link](link-waits-for-its-own-lock.md) gave the same answers after 2 s, so that change is not the cause.

**Cause,** by reading and from those controls. `evict_cached_acls` makes the kernel discard the reply to the permission check's GETATTR, and leaves the mode to a refresh. A mount's first refresh needs the root's lock, which the link holds.

**No fix.** These were rejected by reading, and none was built:

| Option | Reason |
|---|---|
| Keep the reply and skip the eviction, as for directories | Another thread can restore the old ACL before the reply, which would then apply to opens too |
| Fail that GETATTR | Users who may link the file would get `EPERM` |
| Check `fs.protected_hardlinks` in the mount | A second implementation of the kernel's check, which cannot correct a false `EPERM` |

**Test.** `test_link_by_descriptor_is_refused_after_the_removal_of_an_acl` is expected to fail for the root, and passes for a subdirectory.
