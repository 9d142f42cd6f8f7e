# A hard mount gave `EIO` for a file's first append

**Found by** a model that recorded histories of 0.7.0: 4 times in 400,496 operations, each a descriptor's first append after `F_SETFL`, in an outage.

**Cause.** While a watch is expired, the mount [raises the kernel's size](../../docs/design/file-watches.md#leases) by 1 TiB. Neither `F_SETFL` nor `RWF_APPEND` sends a request, so the kernel took the append's offset from that size.
After a success, it would store the end in the inode's size and in the descriptor's offset. The mount therefore refused the write.

**Fix.** It depends on the call, which the mount has already read to classify the write.

| Call | Now |
|---|---|
| With an explicit offset: `pwrite`, `pwritev2`, and AIO or io_uring whose thread waits | It is applied. The size counts as inflated until the mount has taken the inode's lock after the call and has refreshed it |
| Any other, such as `write` | The mount restores the size and gives `EINTR`. The repetition has the exact offset, and waits |

The second is no full fix: Python, Go, Rust and Java repeat the call, but C's stdio reports the error. `refusals-at-inflated-size` keeps that case.

| Rejected by reading | Reason |
|---|---|
| No inflation for files with a writer on a hard mount | Their asynchronous reads and copies would end at an old size (P4) |
| Apply a `write` too | `lseek(SEEK_CUR)` sends no request, and would return 1 TiB. A later overwrite would go there |
| Return a count of 0 | stdio would repeat it, but a caller that ignores counts would lose the data |
| `ERESTARTSYS` | `fuse_dev_do_write` refuses errors from 512 on |
| Hold the inode's lock while the size is inflated | One thread per open file, and the blocked writers could not be killed |

**Cost.** One barrier and one refresh per such append, both local. With 3,000 mounts, the cluster gets only the append itself.

**Test.** `test_append_waits_and_leaves_the_exact_size_and_offset` has three kinds of call, two lengths and both kinds of tree. It failed without the fix.
