# A write to other bytes of a page discarded its stores

**Found by** a model that read the manual's limits against the brief.

**How it showed.** One mount stored to a page, and another client wrote different bytes of it. The stores were discarded. A program that only called `munmap` saw no error.

**Cause.** The mount had only a checksum of the page, so it could not tell which bytes were stores.

**Fix.** It keeps copies of the last 256 MiB of mapped pages, and merges by byte in one conditional commit.
[An earlier attempt](store-overwrites-page.md) failed because a store of an unchanged value is invisible. That matters only for a store after the other write's acknowledgement.
The leader acknowledges only after this mount has dropped the page, or has lost its watch. So one request to the leader, after the page write has arrived, proves the order. Without that proof the page fails as before.

| Option | Finding |
|---|---|
| A copy of every page | The kernel evicts pages without a message, so the memory would grow with the file |
| Rebuild the original from the notified ranges, and verify it by the checksum | Not built. It needs no memory, but a page write notifies its whole page, so two mappings would still conflict |

**Cost.** Up to 256 MiB per mount while files are mapped and open for writing, and one request per merge.

## The other cases

The page still failed with `EIO` in five cases. With two storing processes on each of two mounts, 8 of about 320 calls of `fsync` failed.

| Case | Fix |
|---|---|
| The copy was evicted | The mount records each page's extents, and reads the old data, which is immutable. The checksum verifies it |
| A takeover | The successor gets those extents, and the lease |
| Page writes of two mounts waited for each other, so one acknowledged before it had dropped the page | It [answers its page write early](sendfile-of-dirty-pages.md), and so drops the page first |
| The mount was cut off | It takes the dirty pages from the kernel before its [lease](stale-size-without-a-lease.md) ends, which proves the order |
| The leader changed | The same |

A first version answered a page write early only after the commit of the page's previous one. Two mounts then waited for each other until the timeout, as the new test showed.
A model testing the fix made `msync` hang on a hard mount, which repeated the read of discarded old data. A failure of that read is now a conflict.
The request that verified the watch could also be answered by a deposed leader. It now has a read barrier.

**Cost.** About 20 MB more per GB of writable pages, by the size of the records. A writer still waits for up to 40 ms for another mount's write of the same page, which it would otherwise restart each time.

**What remains.** A paused mount, and a page whose copy is evicted and whose old segment is reclaimed. Both give `EIO`.
A merge after a pause is impossible. Let a page be `..`, and let another client write `b` to byte 0. One program has stored `a` to byte 1 before that, and needs `ba`. Another stores the record `.a` after the acknowledgement, and needs `.a`.
`fuse_page_mkwrite` sends no request, so both give the mount the same single page write. The watchdog cannot take the pages in time either: `fuse_launder_folio` waits for the paused mount at the first dirty one.

**Tests.** `tests/cluster/mount/test_page_merges.py`.
