# Node ids follow from the inode id, so that file handles persist

**Problem.** A FUSE handle holds a node id and a generation of 32 bits. Node ids were a counter, so a handle ended when the kernel evicted its inode, and NFS-Ganesha reported existing directories as absent.

| Option | Result |
|---|---|
| Refuse handles with `FUSE_NO_EXPORT_SUPPORT` | Correct, but no NFS server works |
| Store a table of node ids | It grows with the namespace, and gateways would have to share it |
| The inode id alone | A recreation would reuse the id while the old generation is open. The kernel then marks that inode as bad, and gives `EIO` instead of `ESTALE` |
| The inode id, with the generation modulo 7 in three high bits | Chosen. The eighth value marks temporary ids, for aliases, private nodes and collisions |

Inode ids fit the remaining 60 bits until a restore after epoch 2^24, which takes 159 years at the default interval. A snapshot node needs a snapshot, an inode and a parent, so its id stays temporary.

**The device number.** Ganesha 4.3 puts `f_fsid` into its handles, or the device number if that is 0 (`posix_get_fsid`), and has no setting to replace it. A FUSE server can set neither.
The kernel assigns the lowest free number, so `-o device_minor` occupies the lower ones with detached tmpfs mounts while it creates its own.

**Directories without a name.** The kernel connects such a directory by looking up its name in each ancestor. `NodeSelector` would take that for a move, and would give the second ancestor a new node.
`DentryState::has_name()` excludes them.

**Tests.** `test_file_handles.py`, and `test_nfs_gateway.py` with Debian's Ganesha and libnfs.
The NFS 4.1 client of Linux 6.1.197 ran once per case in a virtual machine. With the second gateway started 15 s after the first was killed, it kept its open file, lock and working directory.
After 3 s, it lost the lock and got `EIO`, presumably because the dead mount still held that lock.
