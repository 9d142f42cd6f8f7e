# POSIX ACLs as inode attributes

## Problem

`rsync -aAX` exited with 23, and a 0600 file with one named group arrived as 0660. Samba could not set permissions.

## Storage

| Option | Verdict |
|---|---|
| Rows of extended attributes | Rejected. Each permission check of a non-owner would be a request to the cluster, and read leases do not cover those rows |
| A table of shared ACLs, with an id in the inode | Not built. It saves space, but needs reference counts across partitions and snapshots |
| Two fields of `InodeAttributes` | Chosen, with at most 32 entries (260 bytes) each. An inode without ACLs does not grow |

libacl was not used: it has no public function that converts the attribute's bytes.
libfuse 3.14 does not pass on the kernel's request to clear the setgid bit, so the mount reads the caller's groups itself.

The kernel now sends one more request when a caller other than the owner opens a file. The mount answers it from memory.
On a loaded host, three alternating runs of 3,000 opens used 148 to 179 us of the mount's main thread per open for the owner, and 127 to 201 us otherwise.

## The kernel's cache

The kernel evicts its cached ACL before it sends a GETATTR, not after the reply. Another thread can cache the old ACL in between.

| Attempt | Result |
|---|---|
| A test with three processes that repeat `access` | It passed without any defence. Their own GETATTR requests had fetched the new ACL in time |
| A test with one process that repeats `fgetxattr` | It failed without a defence, for a file and for a directory |
| Fetch the attributes for a GETXATTR while a GETATTR of the directory is pending (`b4902a78`) | Removed. It did not cover files, nor a GETXATTR that overtakes the GETATTR |
| Invalidate the inode when the mount sees a new ACL | Chosen. The kernel then also discards the reply's mode, which the mount restores only for regular files |
| A timeout of 0 for one second | Kept for directories whose mode has changed too, because a lookup under a new name evicts nothing. Alone, it let one check use the old ACL |
| Fetch the attributes for every GETXATTR of a directory | Chosen. `__get_acl` caches only the reply to a request that follows the eviction, so that reply is recent enough. Without a read lease, a check by a non-owner takes one more round trip |

`fgetxattr` revalidates nothing: `__get_acl` in `fs/posix_acl.c` returns the cached ACL, which has no timeout.
It caches a reply only if its sentinel is still in the inode, and `FUSE_NOTIFY_INVAL_INODE` removes the sentinel.

| Attempt | Result |
|---|---|
| Invalidate a regular file before each reply with an ACL | Chosen, except with `attribute_timeout_ms`, whose cache each check would empty. An open by a non-owner costs an inspection and a notification more; other calls that read the ACL cost a round trip |
| The same for directories | Built. `fgetxattr` was correct, but the owner kept access after a `chmod`: `test_concurrent_acl_queries_do_not_hide_a_new_directory_mode` failed. The notification discards the reply to a GETATTR that the mount may not have received yet |
| Restore that mode as for files | By reading: the refresh looks the inode up under another name, which would move a directory |
| Invalidate a directory just before its read lease ends | Not built. A directory that has just changed gets no lease, and a paused mount misses the time |

## Tests

With 20 seeds of 120 random operations by four users on two mounts, every errno, mode, ACL and result of `access` equalled that of ext4.

## Keeping the kernel's copy current

| Case | Rule |
|---|---|
| The mount's root, which has no lookup | The mount fetches the attributes first |
| The mount sees a changed ACL | It invalidates the kernel's inode before its reply, because another thread may have cached the old ACL again |
| The mode or owner of a directory or special file has changed too | The kernel would then discard the new mode. So replies have a timeout of 0 for 1 s instead |

## Cost for `ls -l`

`ls -lR` of 2,000 files took 3.98 s, against 1.86 s on `a2df9be` and 1.65 s on `77e9cc0`.
For each file, ls 9.1 calls `statx`, `lgetxattr` for the SELinux label and `getxattr` for the ACL.
Three listings of 200 files on a second mount sent 400 to 401 `lookup`, 200 to 206 `get_attributes` and no `get_extended_attributes` requests. The older commits were not counted.

By reading: the ACL query costs one lookup and, since `99b8b304`, the `get_attributes` in `report_uncached_acl`.
Before `b4902a78` it failed with `EOPNOTSUPP`, after which ls probably omitted it for the other files.

| Option | Verdict |
|---|---|
| Answer a `getxattr` by path from its own lookup, with `take_recent_lookup` | Not built. It would save one of the three round trips. After an open with `O_PATH`, a query of `/proc/self/fd/N` has no lookup of its own and could return a replaced ACL |
