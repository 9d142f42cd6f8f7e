# syncfs succeeds although buffered writes are lost

**Not fixed.** Found by a model that tested the documented limits of the mount against the brief.

**How it shows.** With `-o writeback`, `syncfs` returns 0 during an outage, and again after the buffered write has been dropped. `fsync` and `close` report the loss.

**Cause.** The mount never learns of the call: with `-o debug` on Linux 7.3, `syncfs` produced no request. `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, and in 6.12 only virtiofs sets it.
So the call can be neither served nor refused.

**Options, none of them built.**

- `FUSE_HAS_SYNCFS` lets a privileged mount ask for the request. It belongs to protocol 7.47, and Linux 7.3 offers 7.46, so it could not be tested. It is the fix for later kernels. libfuse 3.14 does not dispatch the request.
- Keep a dirty page of a hidden file while writes are buffered, and delay its page write. Newer kernels mark FUSE with `SB_I_NO_DATA_INTEGRITY`, so `sync_inodes_sb` does not wait for it.
- Fail a page write of such a file after a loss, which sets the error that `syncfs` reports. It would not make the call wait, so a `syncfs` before the loss would still succeed.
- Mount as `fuseblk`, for which newer kernels send the request. That needs root and a block device per mount, and does nothing on Debian 12's kernels.

**Test.** `test_syncfs_reports_a_dropped_buffered_write` in `tests/cluster/test_kernel_limits.py`, which is expected to fail.
