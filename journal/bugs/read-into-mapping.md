# `read` into a shared mapping lost pages

**Partly fixed.** Found by a model testing the mount's mappings.

**How it showed.** A program filled a mapping of 64 MiB with `read` from another file of the mount, while another process called `stat` or `open` on the mapped file. Up to 2.3 MB stayed zero after `msync`.

**Cause,** by reading. A direct read pins its destination pages until the reply. `invalidate_inode_pages2` detaches them from the file all the same, and the reply is copied into the detached pages.
An open without `FOPEN_KEEP_CACHE` calls it, and so does a reply whose mtime the mount's own page writes have changed.

**Fix.** While a file has cached pages and a writer, and its [watch](../../docs/design/file-watches.md) has reported no other change, an open keeps the pages and the kernel is made to ignore the attributes of lookups and `stat`.

That fix caused [stale pages after an open](open-keeps-stale-pages.md), and left the drops that it cannot prevent: `fuse_file_mmap` and every change of the size invalidate all pages, and lock calls and other clients' writes have to.

**Second fix.** Before the reply, the mount writes the data to those of the caller's buffers that are in shared mappings, page by page, and reads each page back. That write can hit a detached page too, and is then repeated.
The kernel's own copy stores the same bytes, so its loss no longer matters.

| Risk | Rule |
|---|---|
| The request belongs to an earlier asynchronous read, so the inspected call can return during the copy | Nothing is copied for a process with a queue of AIO or io_uring. The first test failed for this reason: another test had created a ring in its process |
| Another thread's `execve` kills the caller and takes its id | The mount writes through `/proc/ID/mem`, opened before any reply. `process_vm_writev` would reach the new program |
| Another thread stores to the buffer, so the comparison always fails | The copy ends after 100 attempts. It first gave `EIO` then, as a model testing the fix found |

**Cost.** While the mount has a mapped file with a writer, each of its reads starts a thread and reads the caller's `maps`. On an overloaded machine, the median read of 4 KiB then took 5 to 13 ms instead of 0.5 ms.

**What remains.** Callers that cannot be inspected, processes with such a queue, and sources on another mount or file system. For the first and for other file systems there is no fix: the request names no buffer,
and `invalidate_complete_folio2` (6.12.124) removes a clean page whatever its pin count. Delaying the page's write does not help, because the page is locked meanwhile and removed directly afterwards.

A prototype inspected every read. For a source on another mount, it lost nothing in 3 runs, against 12 to 45 KB of 512 KiB. It was not kept: every read of every mount then starts a thread and locks the caller's address space,
and the median read of 4 KiB took 1.2 ms instead of 0.52 ms in one run. Not tried: a cheaper test for such a buffer, and proving that a request belongs to the synchronous call of a process with a queue.

**Tests.** `tests/cluster/test_mappings_beside_calls.py`, and `test_open_and_stat_keep_the_pages_of_a_writable_mapping` in `test_page_writes.py`.
`test_read_of_an_uninspectable_caller_into_a_mapping_is_stored` in `test_kernel_limits.py` is expected to fail.

## Asynchronous reads

The first test of an AIO read into a mapping, `test_asynchronous_read_into_a_mapping_is_stored`, **deadlocked the mount**. The completion calls `fuse_release_user_pages`, which locks each page of the buffer,
in the thread that writes the reply. That was the event loop. An `mmap` held the lock in `fuse_launder_folio`, and waited for the loop to answer the page write.
While the mount has a mapped file with a writer, replies to direct reads now have their own threads.

The loss itself is a limit of FUSE. `fuse_file_mmap` drops the pinned page without a request. `fuse_read_in` has no address, and the caller may reuse its control block or ring entry once the submission has returned.

| Attempt | Result |
|---|---|
| Answer the page write only after all reads in progress, so that their completion dirties the page again | Built, and the data was still lost. The completion waits for the page's lock, under which the page is dropped |
| Copy to the address in a ring entry that matches the request | By reading: finished entries look the same, so the mount would overwrite memory that the program has reused. AIO leaves no entry |
| Fail the asynchronous reads that overlap a page write | By reading: that fails reads into private memory too. It also misses a page that is dropped between `fuse_get_user_pages` and the request |
| Clear `FUSE_ASYNC_DIO`, so that the caller waits | [Built earlier](../decisions/mount-caller-rules.md): io_uring reads return wrong bytes |
