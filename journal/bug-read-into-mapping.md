# `read` into a shared mapping lost pages

**Partly fixed.** Found by a model testing the mount's mappings.

**How it showed.** A program filled a mapping of 64 MiB with `read` from another file of the mount, while another process called `stat` or `open` on the mapped file. Up to 2.3 MB stayed zero after `msync`.

**Cause,** by reading. A direct read pins its destination pages until the reply. `invalidate_inode_pages2` detaches them from the file all the same, and the reply is copied into the detached pages.
An open without `FOPEN_KEEP_CACHE` calls it, and so does a reply whose mtime the mount's own page writes have changed.

**Fix.** While a file has cached pages and a writer, and its [watch](../docs/design/file-watches.md) has reported no other change, an open keeps the pages and the kernel is made to ignore the attributes of lookups and `stat`.

**Cost.** While that watch is lost, an open or `fstat` no longer refreshes such a mapping. A lock or a new mapping still does. A model testing the fix showed that a store then undoes another client's write
(`test_open_refreshes_a_writable_mapping_after_a_leader_failure`, expected to fail). The fix was kept, because the old loss needed no fault. Telling the mount's own versions of the file from others' would end this, and is untried.

**What remains.** The kernel also drops the pages at every `mmap` of the file and at a change of its size. Lock calls and other clients' writes have to drop them.
Copying the data with `process_vm_writev` was not built: a request that is attributed to the wrong call would corrupt the program's memory.

With opens alone, 1 of 60 runs on a loaded machine still lost 40 KiB. The cause is not known. A change of leader, or an open that is answered before the first page fault, would explain it.

**Tests.** `test_open_and_stat_keep_the_pages_of_a_writable_mapping` in `tests/cluster/test_page_writes.py`. `test_read_into_a_mapping_is_stored_beside_another_call` in `test_kernel_limits.py` is expected to fail.
