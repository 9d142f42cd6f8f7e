# The remaining limits of mappings, checked against the kernel's source

A model that had not written [the arguments](../decisions/mapped-pages.md#what-remains) read `fs/fuse/file.c` of 637315cb400e again, and looked for a fix. It built none of these.

| Issue | The argument | What was considered |
|---|---|---|
| `store-during-punch` | Holds. `fuse_file_fallocate` calls `truncate_pagecache_range` after the reply, and blocks faults only for DAX | A page read could wait until the caller sleeps on that page's lock. After the reply, the store and the truncation would still race for the lock. Refusing punches of mapped files would break databases |
| `read-into-mapping` | Holds. `fuse_file_mmap` calls `invalidate_inode_pages2` without a request, for every handle with `FOPEN_DIRECT_IO` | Without that flag, reads and writes would use the page cache, and writes would tear. A read from another file system sends the mount nothing |
| `sendfile-of-dirty-pages` | Holds in an outage of the page write. `fuse_launder_folio` writes the page before it can be dropped, and `filemap_splice_read` takes an up-to-date page without its lock | The mount could answer the page write before its commit, and let `fsync` wait. The page would then be dropped at once. That moves all dirty pages into the mount's memory, and a kill would lose them without an error |
| `first-mapping` | Avoidable, at a [cost](../bugs/mmap-during-large-write.md) | |

`sendfile-of-dirty-pages` had been known only by reading. `test_sendfile_of_a_dirty_page_returns_an_acknowledged_change` shows it.
