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

## Reads from another mount

**Fixed.** Every synchronous direct read now checks whether its buffer is in a shared mapping of a FUSE file system. The mount's own set of mapped files no longer decides.

| Option | Result |
|---|---|
| The mounts of a machine publish whether they have a writable mapping | Not built: mounts in different containers share no directory or socket |
| The mount of the mapping repairs the page | Impossible: it gets no request when a clean page is dropped, and never sees the data |
| Ask for the buffer's address with `PROCMAP_QUERY` of Linux 6.11, while the data is fetched | 12 to 15% fewer reads of 4 KiB with 1 reader, and 18 to 23% fewer with 16 |
| The same, in the hand-off that already reads the caller's system call | Chosen |

The query causes no page fault, so it needs no new thread. It can wait for an `mmap` that waits for a write, so it has its own pool. Anonymous shared memory and files of other listed file systems need no copy.
Linux 6.6 to 6.10 parse `maps` at every read instead, which was not measured. Earlier kernels have no shared mappings of the mount, and skip the check.

The table has `fio --rw=randread` on a file of 64 MiB, in alternating runs of 3 s. 14 nodes on tmpfs, both mounts and fio shared 3 cores of a host with a load average of 56, so added processor time shows in full.

| Reads/s | Before | After |
|---|---|---|
| 4 KiB, 1 reader | 1,966, 2,316, 2,769 | 1,309, 2,095, 2,192 |
| 4 KiB, 16 readers | 12,484, 13,892, 13,775 | 10,300, 11,910, 12,380 |
| 1 MiB, 1 reader | 421, 480, 663 | 419, 592, 678 |

**The same loss elsewhere.** `O_DIRECT` reads of snapshots were never copied. With the copy, a read of 4.5 MiB from a snapshot or a published tree still stored only its last 0.5 MiB.
Those files lacked `FOPEN_DIRECT_IO`, so `fuse_direct_IO` sent all requests of the call at once, and only a thread's latest request is copied. An open with `O_DIRECT` now gets that flag.
By reading, a descriptor that gets `O_DIRECT` from `fcntl` still has this loss in a read of several requests.

A thread's asynchronous request could also be taken for its later read of the same inode number on another mount, whose return does not wait for the copy. The copy now compares the descriptor's device. That has no test.

**Tests.** `tests/cluster/mount/test_reads_into_mappings.py`. Each case failed before its fix.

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

### Retrieving the page

A prototype delayed each page write by 200 ms, and then took the page's contents from `FUSE_NOTIFY_RETRIEVE` instead of the request. `fuse_retrieve` takes no page lock, and the completion copies its data before it waits for that lock.
The test passed in 3 of 3 runs, and failed with the same program without that step. **So this is no limit of FUSE if the source is on the same mount.**

It was not finished, for lack of time. A fix has to replace the delay: a page write must wait until each earlier asynchronous read has been copied, although the thread that writes that reply is still blocked.
It must not wait for a read that waits for an [early reply's](sendfile-of-dirty-pages.md) commit. A source on another file system stays unfixable, because the mount cannot know of that read.

### After an expired lease

A model testing the [watch leases](stale-size-without-a-lease.md) found another trigger: the expiry drops pinned pages too. AIO reads into a mapping lost 21 blocks in 8 network faults of 0.6 s, and none of 969 without a fault.

**Fixed for a source on the same mount.** For 30 s after an asynchronous read, the mount does not expire the lease of a file with a writer and cached pages. Those files then have the limits of 0.6.0.
A first version counted every read outside a reading call, so each `execve` turned the protection off, as a model testing it found. A second counted only the calls of AIO and io_uring, and missed a submitter that waits for an eventfd.
With `FUSE_ASYNC_DIO`, every other call now counts too, except `execve`, the splicing calls and synchronous reads. So a submitter that waits in `read` is still missed. By reading, an `execve` whose call is unreadable counts.
Exempting every file with a writer was rejected. The expiry also defers their page writes, without which an outage of 10 s discards the stores of any mapping that the kernel writes back meanwhile.
A read with `O_DIRECT` from another file system can still lose data in an expiry. The test is `test_asynchronous_read_into_a_mapping_outlasts_an_outage`.

The prototype was not built again, because its waits between page writes and reads can deadlock. One option is not tried: without `FUSE_ASYNC_DIO` the thread is still in `io_submit`, so the mount could copy to the buffer of its control block. That would not cover the workers of io_uring.

### A submitter that waits in `read`

**Fixed** if that call asks for fewer bytes than the request, as for an eventfd. Such a request cannot be its own, so it counts as asynchronous. This has no cost.
The case `async_dio-wait_in_read` of `test_asynchronous_read_into_a_mapping_outlasts_an_outage` failed 2 of 2 times without it.

### Keeping the pages at an expiry

The expiry's drop of the pages is what makes an outage worse than in 0.6.0, here and for [a write from a mapping](write-from-dropped-page.md).
A prototype kept the pages and the size of every file that has pages, and only suspended its page reads and writes.
`test_cut_off_mount_merges_its_stores_and_sends_no_old_page` and the case `read_mapped_file` of `test_cut_off_mount_does_not_end_reads_at_the_old_size` then failed.
Those need only a mapped file that another client changes during the fault. The loss needs a read from another file system that is in progress at the expiry, and the hang loses nothing. So the drop stays.
