# `sendfile` and a small copy returned zeros beside a truncation

**Found by** a model testing the fix of [zeros for appends](sendfile-of-appended-page.md). 0.6.0 has it too.

**Symptom.** Another mount empties a log and appends to it, with 2 ms of network delay and no fault. 33 of 983 calls of `sendfile` returned zeros.
16 of 262 small unaligned calls of `copy_file_range` stored them in an `O_RDWR` target. `pread`, and a target with `O_WRONLY`, had none.

**Cause.** A page read after the truncation is short, while the kernel still has the old size. `fuse_read_update_size` lowers that size only if no notification or reply has changed the inode during the read.
The kernel then splices that page's zeroed tail.

**Fix of the copy.** The mount reads the source before it [leaves the copy to the kernel](copy-drops-stores.md). It now keeps that data, and stores it in place of the data of the kernel's write.
If the write is longer, the call returns a short count. So the source's cached pages no longer matter.

**Fix of `sendfile`.** Its short page read fails with `EINTR` if the kernel has, or is about to get, a larger size. The mount then updates the size. The kernel repeats a failed readahead once by itself.

| Option | Why not, by reading |
|---|---|
| Store the smaller size before the short reply | That refresh then waits for the page's lock, so a second truncation during the read cannot be stored |
| Refuse every unaligned copy into an `O_RDWR` descriptor | A common error for a rare race |
| `EAGAIN` or `EIO` | An edge-triggered server would wait for its socket, or end the response |

With the finder's script, 6 s per case:

| Calls with zeros | Before | After |
|---|---|---|
| `copy_file_range` | 12 of 372 | 0 of 246; 0 of 1,638 without a delay |
| `sendfile` | 69 of 1,962 | 0 of 773; 0 of 8,146 without a delay |

**Cost.** Where `sendfile` could have returned zeros, it can give `EINTR` without a signal. A short page read can need one `statx` by the mount. A small copy reads the caller's mount table.

**Tests.** `test_sendfile_returns_no_zeros_beside_the_truncations_of_another_mount` and `test_small_copy_stores_no_zeros_beside_the_truncations_of_another_mount` failed without the fix.
