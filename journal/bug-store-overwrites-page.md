# A store to a mapping overwrote the other bytes of its page

**Found by** a model that tested the documented limits of the mount against the brief. [The first fix](bug-mappings-under-locks.md) covered only programs that lock.

**How it showed.** One mount stored to byte 0 of a mapping, and another wrote byte 1 or appended to the page. The page write then undid the acknowledged write.

**Cause.** The kernel writes whole pages, and does not record which bytes were stored.

**Fix.** While a file is open for writing, the mount keeps a copy of each page as the kernel last read or wrote it. A page write commits only the ranges that differ.

Random data equals the copy in one byte of 256, which would make 4,096 commits per MiB. Beyond 64 ranges per request, the shortest gaps are therefore written too, with values that are read from the cluster directly before.
No such gap crosses the boundary of a lock.

The kernel does not report evictions. Once the copies exceed 256 MiB, the mount makes it write and drop the pages of the file with the most copies. Trailing zeros of a page take no memory.

The first version had a fault, which a model testing it reported. Pages stayed stale for 5 s after every `msync`, so a serial rewrite of a record mixed with another client's version.
[Updates](../docs/design/file-watches.md#limits) are now deferred only after a change has met unwritten pages.

**Options that were not built.**

- Fail a page write if the page has changed. Programs that store to separate parts of one page would lose their stores.
- Commit only if the file's version is unchanged. Writers of other pages would starve it.
- Commit only if the range's extents are unchanged. That would close the first case below, and needs a new kind of mutation.

**Cost.** Up to 1 GiB of memory per mount, a comparison of each written page, and a read before a page write with many ranges. A page write is no longer one commit: in one measurement, an `msync` of 500 scattered pages with 64 changed fields each took 6.4 s instead of 0.09 s.
A writable file's mapping of more than 256 MiB is read again and again.

**What remains.**

- Another client's write into such a gap is lost if it is committed between that read and the commit.
- A store of the value that a stale page already has cannot be detected, so another client's earlier write to that byte stays. Before this fix, the store won.
- Pages get no copy, and are written whole, while the copies exceed 1 GiB because a discard is slow or cannot reach the mount. So is a page after a failed write or a partial `fallocate`.

**Tests.** The tests without locks in `tests/cluster/test_page_writes.py`. `test_store_of_the_cached_value_replaces_a_later_write` and `test_interleaved_stores_keep_concurrent_writes` in `test_kernel_limits.py` show what remains.
