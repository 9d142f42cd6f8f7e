# `lseek(SEEK_END)` returned an old size, and locked appends overwrote each other

**Found by** two models, one testing the mount and one running real programs on it. A third traced the cause in the kernel's source and measured prototypes.

**How it showed.** Two mounts repeated `flock`, `lseek(SEEK_END)`, `write` and unlock while a third process called `fstat`. 136 of 4,231 acknowledged records were overwritten, with no fault.

**Cause.** The mount assumed that a timeout of 0 makes the kernel use every reply. `fuse_change_attributes` discards a reply if the inode's `attr_version` has risen since the request was sent.
Each caller applies its own reply when it next runs. A descheduled `fstat` applied an old size during the `lseek`, whose current reply was then discarded. `stat` returns the reply itself, so it hid the fault.

**What failed.** Failures per attempt, in the prototypes:

| Candidate | Locked `SEEK_END` | `SEEK_END` after a truncation | Mapping or copy | Mode |
|---|---|---|---|---|
| Unchanged | 183/11,729 | 38/1,433 | 37/396 | 365/462 |
| Invalidate the inode before a lock grant | 0 | 89/1,893 | 59/664 | 694/871 |
| `NOTIFY_STORE` of the last byte, which can only extend | 0 | 22/1,322 | 0 | 345/441 |
| Delay write replies during a GETATTR | 442/14,423 | 77/2,704 | 6/841 | 451/1,018 |
| Look the file up from a thread of the mount until `statx` shows the values | 0 | 0 | 0 | 0 |

**Fix.** The last candidate, with two changes. It had to delay every write reply, because the reply to its lookup could be discarded too, and it fetched the attributes a second time.
`create_new_entry` passes version 0, so the reply to a MKNOD is never discarded for its version; only extending writes have to wait. And the values come from the mount's own record.
[The design](../../docs/design/kernel-caches.md) has the rules.

The kernel also applies the replies to SETATTR and LINK without a check. A descheduled `utime` therefore shrank the size again after a correct `fstat`. A model testing the clients showed that this
drops dirty pages: 12 of 280 stores were lost after a successful `msync`. A refresh now waits until such a caller has run. For a caller that cannot be inspected, a thread of the mount takes the inode's lock, which that caller holds until then.
That was first rejected, because `SEEK_END` holds the lock while it waits for the refresh. But its request proves the same, and ends the wait. A permission check under the lock cannot be recognized, and waits 5 s.

**Cost.** The first `stat`, `open` or `SEEK_END` after a change of the size, mode or owner starts a thread and makes about five more round trips to the kernel. Other calls are unchanged.
Each node keeps about 250 more bytes.

A mount that is lazily unmounted or covered has no path to itself. A descriptor of its root would make `umount` fail as busy. A detached clone from `open_tree` does not, so the process holds one while files are open.

**Still open.** Only root can make that clone. Other mounts [search for a directory](bind-mount-locks.md).
A late SETATTR reply is awaited for only 10 s, and for 5 s if its caller cannot be inspected.

**Tests.** `tests/cluster/test_kernel_attributes.py`, and the history checker's rule `overwritten_append`.
