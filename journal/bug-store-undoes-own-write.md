# A store to a mapping undid the same mount's write

**Found by** a model that tested applications.

**How it showed.** One process updated a mapped counter while another wrote records to the same page with `pwrite`. 2 to 9 of 100 acknowledged records were zeros afterwards.

**Cause.** `fuse_direct_io` drops the page before the write. A fault then read the old contents, the store made the page dirty, and the kernel wrote all of it.

**Fix.** `PageAccessQueue` runs overlapping direct writes and requests of the page cache in their order of arrival. That is not enough, because the fault's request can arrive first.
So a page write also omits the bytes that direct writes have replaced since the page was read. The kernel drops that page again before the write returns, so a later store to those bytes follows a new read.

**Cost.** A page fault waits for the overlapping writes in progress.

**What remains.** Older kernels do not drop the page after the write, and omitting bytes would lose later stores there. So it is done only on 6.12.124 and later 6.12 releases, and from 7.0. The others get only the ordering, and none of them was tested.

**Test.** `test_stores_keep_the_writes_of_their_mount_to_the_same_page` in `tests/cluster/test_mappings_beside_calls.py`.
