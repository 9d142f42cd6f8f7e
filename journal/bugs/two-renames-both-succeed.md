# Two mounts' renames of one source both succeeded

**Found by** a model testing the mount. Another measured the candidates.

**How it showed.** Two workers claimed jobs with `rename("queue/N", "running/N")`, and both won 226 of 1,000. With `RENAME_NOREPLACE`, the loser got `EEXIST` instead of `ENOENT`.

**Cause.** The other rename committed between the kernel's lookups of the source and the target. Both gave one inode, which `vfs_rename` treats as two hard links: it returns 0 without a request.

**What failed.** `ESTALE` for the second lookup failed 82 of 200 times over a cached target, because the revalidation consumes the error. `ENOENT` wrongly fails a rename of the new name, because a lookup does not say
whether it is for the source or the target.

**Fix.** The second lookup gets another node id, so the kernel sends the rename and the partition decides. That is correct for either role, and for real hard links.
[The design](../../docs/design/kernel-caches.md#renames) has the rules, also for callers that cannot be inspected.

**Cost.** One read of `/proc` when a known inode appears under another name.

**FIFOs and sockets** of uninspectable callers were first left out, because a second kernel inode would not connect to the first. Their open sends no OPEN, but its permission check sends a GETATTR, which now gets `ESTALE` on an alias.
The kernel repeats an open, but not `lchmod`, `inotify_add_watch` or the `fstat` of an `O_PATH` descriptor, which fail once.

**Still open** for sockets. The kernel does not repeat a `connect`, so with aliases a model testing the fix got `ESTALE` after every `link` of a socket, which is how ssh creates its control socket. That part was removed again.
A prototype with aliases only for sockets with one link decided the renames, but `connect` gave `ECONNREFUSED` after another mount's rename: `unix_find_socket_byinode` compares kernel inodes.
Aliases only for sockets that this mount has not created were not tried. They would leave the bug on the listener's mount.

**Hard links.** Threads outside the PID namespace cannot be told apart, and another id for every change of name would make concurrent opens of two links fail with `ESTALE`. So a file with several links first got one only under a name
that it had not had on this mount, and two renames back to an earlier name still both succeeded. The mount now also looks up the previous name, and gives another id if that is gone. That costs one lookup per change of name.

**Tests.** `tests/cluster/test_renames_across_mounts.py`, and the history checker's rule `repeated_rename`.
