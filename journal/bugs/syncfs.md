# syncfs succeeded although buffered writes were lost

**Found by** a model that tested the documented limits of the mount against the brief.

**How it showed.** With `-o writeback`, `syncfs` returned 0 during an outage, and again after the buffered write had been dropped. `fsync` and `close` reported the loss.

**Cause.** The mount never learned of the call. `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set: for virtiofs, from 6.18 for `fuseblk`, and from 7.4 with `FUSE_HAS_SYNCFS`.

## Waiting

**Fix.** From 6.18 to 7.3, a mount by root with `-o writeback` is a `fuseblk` on an empty loop device, which the kernel frees with the mount.
The last reference to such a mount waits for a DESTROY request, so another thread now closes the mount's own references. Otherwise its loop would wait for itself.
A killed mount process can have that reference too, and then waits before its watchdog gets the signal of its death. So the close of a pipe signals the watchdog as well.

**Cost.** Its type is `fuseblk.quorumfs`, and its source the loop device, so rules for `findmnt` and `updatedb` need both types. `sync` and the last `umount` wait while its process is stopped.

| Option, on Linux 7.3 | Result |
|---|---|
| Keep a dirty page of a hidden file, and delay its page write | Failed. With a delay of 300 ms, `syncfs` returned 0 within 22 ms in 10 of 10 calls. FUSE has `SB_I_NO_DATA_INTEGRITY`, so `sync_inodes_sb` does not wait |
| Fail that page write after a loss | Only the next call gets the error. Now used for reporting |
| Keep a dirty inode, whose SETATTR the flusher sends synchronously while `syncfs` waits for it | Not possible. `fuse_update_ctime_in_cache` is FUSE's only call that dirties an inode, and it needs the writeback cache, which ignores the mount's sizes (6.12.124) |
| `fuseblk` for every mount | Rejected. A buffered tree can be on any mount, so all mounts would change their type and pay that cost. NFS gateways need `device_minor`, which a loop device cannot give |
| `FUSE_HAS_SYNCFS` | The mount asks for it. No kernel with it was available |

**Still open** for buffered trees on a mount without `-o writeback` before 7.4, for any mount before 6.18, and without root or a loop device. Those calls do not wait.

## Reporting

0.6.0 let `syncfs` report a failed page write, until [that error was kept from the kernel](failed-page-write.md). `mapping_set_error` is the only source of the superblock's error, and it also sets `AS_EIO`, which fails the file's next reader.
So after any loss of stores or buffered writes, the mount fails a page write of a hidden file. That works on every kernel, and without root. A child process has the mapping, because `fuse_vma_close` waits for the reply under the lock of the address space.

Where the request arrives, every call first [failed while a file with dropped writes was open](repeated-syncfs-error.md).

`sync_file_range` reads the file's own error, which cannot be set without `AS_EIO`. It sends no request, so it still reports nothing. Its manual promises no durability.

**Tests.** `tests/cluster/mount/test_syncfs.py`. `test_syncfs_reports_a_dropped_write_to_a_buffered_tree` is expected to fail.
