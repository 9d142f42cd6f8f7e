# `syncfs` failed for as long as a file with dropped writes was open

**Found by** a model testing [the fix of `syncfs`](syncfs.md).

**Cause.** The request returned the error of every failed buffer, and names no descriptor.

**Fix.** It returns each buffer's error once. The kernel's own record of errors passes the loss to each other descriptor, as `EIO`. If the mount could not store that record, every call still fails.

**Test.** `test_syncfs_reports_a_write_to_a_deleted_file_once`.

**Cost.** None is known.
