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
| A timeout of 0 for one second | Kept for directories whose mode has changed too. One check can then still use the old ACL |

## Tests

With 20 seeds of 120 random operations by four users on two mounts, every errno, mode, ACL and result of `access` equalled that of ext4.
