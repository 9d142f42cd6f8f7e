# Three faults of an NFS gateway's one process

**Found by** a model that compared the mount with NFS-Ganesha's source.

**How it showed.** One workstation's lost lock gave `EIO` to the changes of all others. Half of the listings of a directory gave `ENOENT` while 20 files per second were deleted. A file that was read once over NFS 3 kept its space after its deletion.

**Cause.** A lost lock fences its holder's session, and Ganesha holds the locks of all workstations. `read_dirents` looks up every listed name, and fails if one is gone. NFS 3 has no close, so Ganesha's descriptor kept its claim.

**Fix.** The mount recognizes Ganesha's threads by their program. Their locks belong to no session, and so fence only the locked file. Their descriptors claim a file only for a lock.
While such a thread has a listing open, its lookup of a listed name that is gone returns the listed attributes, as a lookup just before the deletion would have.

| Rejected | Reason |
|---|---|
| `FD_LWMark_Percent = 0` | It leaves existing gateways as they are |
| One entry per `readdir` | It shortens the race, but does not end it |
| `EBUSY` for the lookup, which Ganesha turns into a delay | A client then waits for seconds per deletion, or fails |

**Cost.** A workstation's lock protects no other file. Its reads of a file that another client has deleted give `ESTALE`, as usual with NFS. A listing looks up the inodes of other partitions once more.

**Test.** `tests/cluster/access/test_nfs_sharing.py`.
