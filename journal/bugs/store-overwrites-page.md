# A store to a mapping overwrites the other bytes of its page

**Fixed here only for appends,** and later by [conditional page writes](../decisions/mapped-pages.md). Found by a model that tested the documented limits of the mount against the brief. [An earlier fix](mappings-under-locks.md) covers programs that lock the file.

**How it shows.** One mount stores to byte 0 of a mapping, and another writes byte 1 or appends to the page. The page write then undoes the acknowledged write.

**Cause.** The kernel writes whole pages, and does not record which bytes were stored.

**The attempt that failed.** Commit 5e37bd4 kept a copy of every page of a writable file, and wrote only the bytes that differed. It passed fsx and the original case, and was removed after a model had tested it:

| Fault | Cause |
|---|---|
| Serial rewrites of a record under a lock file left a mix of two versions | A store of the value that a stale page already has is invisible. Dropping pages sooner passed that case, but not after a pause or a change of leader |
| Readers saw values that no aligned 8-byte store had written | Each changed range was a separate commit |
| Writes between dense stores could still be undone | Beyond 64 ranges, the gaps had to be read and written again |
| An `msync` of 500 scattered pages took 6.4 s instead of 0.09 s, in one measurement | Up to 64 commits per page |

The first is inherent, and hit programs that had been correct. The others would need a conditional commit of several ranges.

No comparison can work: `fuse_page_mkwrite` sends no request, and a page write has only the page's contents, so two histories that need different results send the same requests.
Two designs are untried, and both change the protocol: a write could recall other mounts' pages before its commit, or a page write could be conditional and make `msync` fail after a conflict.

**What was kept.** The mount copies the page in which the file ended, and omits the zeros after that end from a page write. So a store no longer zeroes another client's append.
A punched hole now clears the copy of a locked page instead of removing it, which had made the next write cover another mount's record.

**Tests.** `test_store_keeps_an_append_to_its_page`, `test_page_write_after_a_punched_hole_keeps_the_record_of_another_mount` and `test_record_that_is_stored_under_a_lock_file_is_not_torn` in `tests/cluster/test_page_writes.py`.
`test_store_without_a_lock_keeps_the_other_bytes_of_its_page` in `test_kernel_limits.py` is expected to fail.
