# A failed page write failed readers, and stayed in the page cache

**Found by** three models, which tested the mount, volumes and the project's own suspicions.

**How it showed.** After a conflict or at a quota, `pread` of another descriptor gave `EIO`. After an outage, `sendfile` returned the discarded stores, and a later store committed them.

**Cause.** The kernel keeps a page write's error in the mapping, and `fuse_direct_io` returns it to the next reader or writer. It marks the page clean, and the mount dropped it only after a conflict.

**Fix.** The mount answers every page write with success, and reports the error from `msync`, `fsync` and the `close` of descriptors with `O_RDWR`.
After any failure it forgets the page's checksum, so that no later write of it is accepted, and drops the page.

**Cost.** `sync_file_range` no longer reports these errors; `syncfs` [does again](syncfs.md). A later access reads the page again, which gives `SIGBUS` if the outage continues on a mount without `hard`.

**Tests.** `test_conflict_fails_only_the_calls_that_acknowledge_stores` in `tests/cluster/mount/test_page_merges.py`, and `test_refused_store_fails_no_reader_and_leaves_the_page_cache` in `test_lost_writes.py`.
