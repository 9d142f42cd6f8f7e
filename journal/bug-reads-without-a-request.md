# Copies and asynchronous reads end early, and `sendfile` returns old bytes (fixed only after an open, `fstat` or lock)

**Found by** a model reviewing the kernel's source. Another reproduced it.

**How it shows.** A descriptor stays idle while another mount appends. `copy_file_range`, AIO, io_uring and `FIONREAD` then report the old end. On Linux 7.3, `sendfile` and `splice` return overwritten bytes
if the file was mapped since its last open, or if the caller cannot be inspected.

**Cause.** The kernel answers before any request: `generic_copy_file_checks`, `fuse_direct_IO` and the `FIONREAD` case of `do_vfs_ioctl` read `i_size`, and `filemap_splice_read` reads cached pages.
So the mount can neither correct nor refuse the call.

**What changed.** An open or `fstat` now [reliably](bug-stale-kernel-size.md) updates the size. So does the grant of a lock, which also drops the cached pages. Programs that coordinate by locks get current data.

**Options for the rest.** These were analysed, and none was built.

| Option | Why not |
|---|---|
| Keep a huge size in the kernel, which the refresh could now do | `FIONREAD`, the offset after an append, loop devices and `SIGBUS` beyond the end would be wrong always instead of rarely. `SEEK_END` and a short page read restore the true size |
| Open without `FOPEN_DIRECT_IO`, so that the kernel sends GETATTR before each read | It covers only AIO and io_uring, and plain reads would use the page cache and lose their atomicity |
| Poll every open file | It shortens the interval without closing it, so only a test that sleeps would pass. 3,000 mounts with 100 open files each would send 300,000 requests per second to bound it at 1 s, and recall every write lease |
| Register each open with the leader, and acknowledge a write only after all those kernels are updated | The only exact option while nothing fails. It needs a new protocol: a request per open, which now needs none, a round trip to every reader per write, and recovery after a change of leader. A kernel whose mount process is paused or cut off still answers, so the write would have to miss its deadline or leave that reader stale |

**Tests.** `test_lock_grant_updates_the_size` in `tests/cluster/test_kernel_attributes.py`. `test_idle_descriptor_sees_the_append_of_another_mount` and `test_sendfile_sees_the_write_of_another_mount`
in `tests/cluster/test_kernel_cache_limits.py` are expected to fail.
