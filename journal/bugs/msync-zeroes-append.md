# msync replaced another mount's appends with zeros

**Found by** a model testing the mount's kernel caches.

**How it showed.** One mount updated a log's header through a mapping, and another appended to the same page. Every call succeeded, and about 150 of 10,000 records became zeros.

**Cause.** A page read returned bytes beyond the kernel's size, and the mount recorded them as the page's contents. The kernel zeroes a page beyond its size, at each writeback and each change of the size.
The next page write differed from the record there, so the zeros counted as stores.

**Fix.** `KernelAttributes` keeps a lower bound of the kernel's size. Bytes that were read beyond it, or that a smaller size has cut off, are *zeroable*: a zero in them keeps the cluster's value.
A refresh drops such pages after it has stored the size too, so a program that has learned the size can store zeros.

**Rejected.** The report suggested shortening the record when a page write ends inside a page. That is one of the signals now, but it is not enough.
`iomap_writeback_folio` zeroes by the size at its start, and `fuse_send_writepage` crops by the size when it sends. `fuse_change_attributes` zeroes without any request.

**Cost.** A page that is read during another client's append is read once more.

**Tests.** `test_msync_keeps_the_concurrent_appends_of_another_mount` and `test_zeros_are_stored_over_the_acknowledged_append_of_another_mount` in `tests/cluster/mount/test_page_merges.py`. The second guards the fix, and passed before it.
