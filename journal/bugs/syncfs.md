# syncfs succeeds although buffered writes are lost

**Not fixed.** Found by a model that tested the documented limits of the mount against the brief.

**How it shows.** With `-o writeback`, `syncfs` returns 0 during an outage, and again after the buffered write has been dropped. `fsync` and `close` report the loss.

**Cause.** The mount never learns of the call: with `-o debug` on Linux 7.3, `syncfs` produced no request. `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, and in 6.12 only virtiofs sets it.
So the call can be neither served nor refused.

**Attempts,** on Linux 7.3, with a file system of 15 lines on libfuse.

| Option | Result |
|---|---|
| Keep a dirty page of a hidden file, and delay its page write | Failed. With a delay of 300 ms, `syncfs` returned 0 within 22 ms in 10 of 10 calls. FUSE has `SB_I_NO_DATA_INTEGRITY`, so `sync_inodes_sb` does not wait |
| Fail that page write after a loss | Failed. The `syncfs` that started the write returned 0 in 20 of 20 calls. Only the next call got the error, and the one after it did not |
| Mount as `fuseblk` on a loop device | The request arrives. Not adopted, see below |
| `FUSE_HAS_SYNCFS` | The mount asks for it, and answers the request. It belongs to protocol 7.47, and Linux 7.3 offers 7.46, so that is untested |

`fuseblk` is the fix that is left to try. Buffered and write-once trees are on any mount, so every mount would need root and a loop device, which containers lack.
Its type would become `fuseblk.quorumfs`, which breaks `findmnt` and `updatedb` rules, and a takeover cannot change it. The last unmount also waits for a DESTROY request.
By reading, that deadlocks the mount: its loop closes the last reference when it removes a `MountClone`, and so does a killed process.

**Test.** `test_syncfs_reports_a_dropped_buffered_write` in `tests/cluster/mount/test_kernel_limits.py`, which is expected to fail.
