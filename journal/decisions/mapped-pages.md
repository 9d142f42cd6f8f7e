# Two rules for mapped pages

## Problem

Fixing mappings case by case had produced a hole tracker, a tracker of write calls, stale ranges, a list of kernel versions and a deferral of 5 s, and eight known issues remained.
Two rules replace them: [invalidate before a commit, and commit a page only over the bytes that it was read from](../../docs/design/mapped-pages.md).
They supersede the fixes in [store-undoes-own-write](../bugs/store-undoes-own-write.md), [store-to-unfinished-write](../bugs/store-to-unfinished-write.md),
[store-undoes-hole-punch](../bugs/store-undoes-hole-punch.md), [store-after-hole-punch](../bugs/store-after-hole-punch.md) and [copy-drops-stores](../bugs/copy-drops-stores.md).

All runs used Linux 7.3. Statements about the kernel come from the source of 6.12.124 and of mainline (`file.c` of 637315cb400e, `notify.c` of 03973f7f3556).

## Invalidate before the commit

`FUSE_NOTIFY_INVAL_INODE` had been rejected, because a killed mount whose thread waits in it never exits. A watchdog process that aborts the connection removes that objection.
A model's review of the prototype (51b0c62) found these faults:

| Fault | Fix | Evidence |
|---|---|---|
| A new size no longer dropped pages, so a mapping showed zeros where `fstat` reported appended bytes | A refresh first drops the page of the old end | `test_mapping_has_the_appended_bytes_that_fstat_reports` failed |
| The invalidation had 1 s in addition to the write's 2 s | It runs behind the write's commit gate | By reading. The kernel drops a write's pages itself before the request, so no test could delay the invalidation |
| A hard mount's invalidation had no timeout, and blocked page reads through all attempts | Each attempt blocks and invalidates anew | By reading |
| An open could keep pages by a version of which only some ranges were dropped | It keeps none after such an update | By reading |
| The kernel keeps truncated pages if another client restores the size before the reply | The mount drops them | By reading |
| Every page read during a slow invalidation started another thread, and a failed notification was awaited forever | Only a blocked read repeats the notification. Errors are returned | By reading |

An unaligned copy of over 60 KiB into a file that is open with `O_RDWR` now gives `EINVAL`, so fsx needs `-E` or `-o 61440`. A short count would avoid that, but the caller's loop would tear without a sign.

## Conditional page writes

| Option | Finding |
|---|---|
| Write only the bytes that differ from a copy | [Failed earlier](../bugs/store-overwrites-page.md): a store of an equal value is invisible |
| Commit if the file's version is unchanged | Not built. Any append, and the mount's own parallel page writes, would refuse it |
| Remember the extents of each page read | Not built. Compaction changes them, so it needs the checksums and the read anyway, as a second path. It would save that read |
| Let the other client's bytes win, and write the rest of the page | Not built. It is right only if the store preceded the other write's acknowledgement, which a paused mount cannot know |
| **Remember a checksum; read, compare, and commit over the same extents** | Chosen: one path |

A checksum cannot be cut. A truncation by the same mount inside a dirty page would therefore conflict with itself, so it first reads that page and records a copy.

Medians in ms of three alternating runs, with 14 nodes on tmpfs and 4 cores of a host with a load average of 50. They are rough.

| Call | 77e9cc0 | Both rules |
|---|---|---|
| Append of 13 KB | 1.05, 0.97, 2.74 | 0.95, 1.73, 1.19 |
| Overwrite of 13 KB | 0.90, 1.55, 1.30 | 0.99, 1.79, 1.42 |
| Page fault, then that overwrite | 2.31, 2.78, 5.37 | 2.33, 3.78, 3.85 |
| Store and `msync` of one page | 0.95, 1.29, 1.73 | 3.18, 3.40, 3.51 |
| Stores and `msync` of 16 MiB | 62, 68, 77 | 107, 107, 147 |

Plain writes differ by less than the noise. Page writes pay for the read. A wrong guess was that its read-ahead caused that: without it, one page still took 3.67 ms.
The mapping fuzzer passed 24 seeds on one mount, and 32 seeds with locked records of two mounts in shared pages, without a conflict.

## `FUSE_NOTIFY_STORE` for AIO and io_uring reads

`fuse_direct_IO` returns 0 at or beyond `i_size` without a request. A size that is too large is harmless, because the read then reaches the mount.
`fuse_notify_store` raises `i_size` even under `FUSE_I_SIZE_UNSTABLE`, but only for a store of at least one byte. A real byte could replace a store to a dirty page, or make a stale page valid.
The function raises the size before it copies, so the mount passes a null address: the call fails with `EFAULT`, and only the size has changed.
If a kernel changes that order, the notification has no effect, and `test_asynchronous_reads_see_an_append_during_a_local_change` fails.

That test failed before, both during a truncation and during page writes. It does not help a mount that is paused or that no leader notifies.

## What remains

| Case | Kernel function | Class |
|---|---|---|
| A silent mount's AIO and io_uring reads, copies and `sendfile` | `fuse_direct_IO`, `generic_copy_file_checks` and `filemap_splice_read` send no request | Limit of FUSE: the writer could only wait beyond its 2 s |
| The same after some changes of leader | The same | **A trade-off, not only a limit.** A new leader could [hold all writes for 300 ms](../bugs/reads-without-a-request.md#further-attempts), or each open could commit a log entry. [Watcher records](watcher-records.md) later fixed it |
| `sendfile` of a page that a mapping has dirtied | `filemap_splice_read`; `fuse_launder_folio` must write the page before it can be dropped | Limit of FUSE: two mounts would wait for each other |
| Old bytes in a mapping; `FIONREAD` | | Scope. POSIX leaves the synchronization of mappings with other calls to the application, and `FIONREAD` reads no data |
| A store to the range of a punch or copy that has not returned | `fuse_file_fallocate` and `__fuse_copy_file_range` truncate pages after the reply | Limit of FUSE. Delaying the page read until the call returns would deadlock, because the truncation waits for that page's lock |
| A read into a mapping from another file system | `fuse_file_mmap` drops pinned pages without a request | Limit of FUSE |
| A first shared mapping beside an overwrite from an absent page | `fuse_file_cached_io_open` waits for the write under `mmap_lock`, which `fuse_get_user_pages` needs | A deadlock in the kernel, now with a deterministic test. [Serial overwrites](../bugs/mmap-during-large-write.md) would avoid it, but would miss the 2 s on slow disks |
