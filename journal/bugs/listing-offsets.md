# A listing through an NFS server omitted files during a cleanup

**Found by** a model testing the limits of the mount.

**How it showed.** NFS-Ganesha exported a mount. While another mount deleted the listed `.tmp` files, a listing of 3,000 files lacked 952 others.

**Cause.** An entry's offset was its index in the descriptor's listing. The server opens the directory again for each chunk and seeks to the last offset, so each earlier deletion skipped one entry.

**Fix.** Each listed entry gets an offset that is unique in the mount, which remembers the names of the last 262,144. Another descriptor continues after that name, or gets `EINVAL` if it has expired.
A hash of the name would not give the position of a deleted entry, and needs more than the 31 bits that 32-bit programs accept.

**Cost.** That table, about 10 MiB with short names and 80 MiB with the longest. Two listings give one entry different offsets, and none survives a remount.

**Tests.** `tests/cluster/test_directory_offsets.py`.
