# Two mounts that appended to a buffered file and mapped it waited for each other

**Found by** the seeded test of overlapping calls, and by a model testing the mount.

**How it showed.** Both appends stalled for `metadata.watch_timeout_ms`. The leader then dropped both watches, and a kernel's size once lacked a synced append.

**Cause.** A page read holds its page's lock while it waits for the mount's buffered write. That write waits for the other mount's acknowledgement, whose update waited for its own page read.

**Fix.** Such a read now counts as waiting for the writer, so the mount acknowledges early. The read also counts as started only after that wait, so an invalidation need not wait for it.

**Cost.** Those appends take up to 40 ms longer than without a mapping.

**Tests.** `test_page_reads_of_two_appending_mounts_do_not_deadlock` and `test_overlapping_calls_keep_the_bytes_of_each_process`.
