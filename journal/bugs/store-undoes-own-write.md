# A store to a mapping undid the same mount's write

**Found by** a model that tested applications.

**How it showed.** One process updated a mapped counter while another wrote records to the same page with `pwrite`. 2 to 9 of 100 acknowledged records were zeros afterwards.

**Cause.** `fuse_direct_io` drops the page before the write. A fault then read the old contents, the store made the page dirty, and the kernel wrote all of it.

**Fix.** A page write omits the bytes that direct writes have replaced since the start of the page's read. The kernel drops that page again before the write returns, so a later store to those bytes follows a new read.
`PageAccessQueue` also runs overlapping page writes and direct writes in their order of arrival.

Models that tested the first versions found these faults:

| Fault | Cause | Correction |
|---|---|---|
| Appends of two mounts took up to 5 s beside a read-only mapping | Page reads waited for direct writes too. They hold the page's lock, and the write waited for an update that drops the page | They no longer wait |
| After a process was killed in a write of 4 MiB, later stores were discarded | The first request marked the whole call, but the kernel never dropped the pages of the others | Each request marks its own range |
| After that correction, a store undid the end of 36 of 40 large writes | Its page was written between the commit and the last request | The page write waits for that request, for up to 2 s |
| A store after the commit of a large write was discarded | A later request marked a page that had been read after the commit | It marks only bytes that were committed after their page's read |
| A pause of the mount for 2.2 s ended that wait | It was a timeout | It counts polls. Only the tester's script shows this |
| A store undid an aligned `copy_file_range` | Copies were not ordered with page writes | They now count as direct writes |

**Cost.** A page write waits for the overlapping writes in progress.

**What remains.** Older kernels do not drop the page after the write, and omitting bytes would lose later stores there. So it is done only on 6.12.124 and later 6.12 releases, and from 7.0. The others keep the bug. Only 7.3 was tested.

The fix caused [the loss of a store to an unfinished write](store-to-unfinished-write.md). It was kept, because the old loss needed no overlap.
It did not cover [hole punches](store-undoes-hole-punch.md).

**Tests.** `test_stores_keep_the_writes_of_their_mount_to_the_same_page`, `test_store_keeps_the_end_of_a_large_write` and `test_store_after_a_killed_large_write_is_stored` in `tests/cluster/test_mappings_beside_calls.py`,
and `test_page_faults_do_not_wait_for_the_appends_of_two_mounts` in `test_file_watches.py`.
