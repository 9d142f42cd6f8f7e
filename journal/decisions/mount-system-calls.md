# System calls other than read and write on the mount

Later fixes replaced the [privilege check](../bugs/failed-aio-truncation.md) and the [separate commits of a call's parts](../bugs/torn-large-writes.md), and
read [io_uring's flags](../bugs/io-uring-appends-and-offsets.md).

## Problem

The mount was designed and checked with `read`, `write` and `mmap`. A model-labelled review against the kernel's source found
that other calls lose data or return old data, because a FUSE request omits what tells them apart. The sources read were Debian's
6.1.197 and 6.12.124, and `fs/fuse/file.c` of mainline commit 637315cb400e. Everything was run on 7.3 only. Of the first 22 cases
in `tests/cluster/test_system_calls.py`, 20 failed on 0.3.0.

| Call | What the kernel does | Result |
|---|---|---|
| `read`, `write` and their vector and positional forms | `fuse_direct_io`, one request at a time | Was right |
| `splice` and `sendfile` into a file | `iter_file_splice_write`, which is a `write` | Was right |
| `RWF_DSYNC`, `RWF_SYNC` | `fuse_write_flags` passes them on | Was right |
| `RWF_APPEND`, `RWF_NOAPPEND` | `fuse_write_flags` drops them | Read from the caller |
| AIO and io_uring writes | `fuse_direct_IO`: all parts at once, and a truncation after a failure. 6.1 and 6.12 need `O_DIRECT` for that path | Ordered; the truncation is refused |
| AIO and io_uring reads | `fuse_direct_IO` returns 0 if `offset >= i_size`, before any request | Stays |
| `copy_file_range` | `generic_copy_file_checks` shortens to `i_size`, before any request | Stays |
| `splice` and `sendfile` from a file | Direct reads in both Debian kernels; `filemap_splice_read` in mainline | Refused there |
| Writeback of a mapping | `fuse_writepage_end` records an error and leaves the page clean | [Paced and repeated](mount-retries.md) |
| `open_by_handle_at` | `fuse_get_dentry` accepts any cached inode with that node id | Node ids start at a random value |
| `syncfs` | Sends no request to this kind of mount | Stays |

## The truncation after a failed write

`fuse_do_truncate` sends the same SETATTR as `ftruncate`, with the size that the kernel last saw.

- **Ignore the SETATTR that follows a failed write.** Not built. It swallows a program's own rollback. It also misses writes that
  fail before any request: an AIO write from an unmapped buffer (`EFAULT`) emptied a file that another mount had written.
- **Admit only a truncation that follows a privilege check.** Chosen. `do_truncate` calls `dentry_needs_remove_privs`, which
  requests `security.capability` on the same thread, and `fuse_do_truncate` does not. If a kernel dropped that request,
  `ftruncate` would fail with `EIO` and lose nothing. The mount must therefore never answer GETXATTR with `ENOSYS`, or negotiate
  `FUSE_HANDLE_KILLPRIV_V2`.

A write that fails inside the kernel can still truncate if its thread has an unused check: it read `security.capability` of the open file
itself, or it is outside the mount's PID namespace, where all threads have id 0.

## Order of asynchronous appends

- **Clear `FUSE_ASYNC_DIO`.** Built first, and it ordered the appends. But an io_uring read of 4 MiB from a file of 3 MiB then returned 4 MiB
  (4 of 4 tries). By the source, io_uring continues a short read, and `fuse_direct_IO` never advances `ki_pos`, so it reads from the same offset again.
  The same omission affects io_uring's offset -1 with either setting.
- **Commit one thread's appends in arrival order.** Chosen; overwrites and reads stay concurrent. After a failed part, the later parts fail too.
  The kernel reports an error, not a short count, so the earlier parts of such a call remain.

## Flags that the request lacks

A write with `RWF_APPEND` is identical to a write at the size that the kernel last saw, which every sequential writer sends.

- **Keep a huge false size in the kernel**, so that the offset of an append is recognizable and no read is shortened. Not built. `lseek(SEEK_END)` and the file
  offset after `O_APPEND` use that size, so rare wrong answers would become common ones.
- **Refuse a write at the old size if the file has grown.** Not built. It refuses valid writes of programs that fill one file from several machines.
- **Read `/proc/ID/syscall`.** Chosen. The thread sleeps in its call, so its arguments are stable. `io_submit` needs its control blocks, which are read on
  another thread, because the access can wait for this mount.

An asynchronous overwrite does not wait, so its thread may already be in a later `pwritev2` with `RWF_APPEND`. A request therefore counts as that call's only if
the inode and the first buffer match, or if it continues the thread's last append. A thread that keeps running for 30 ms of processor time is not waiting.

Wrong guess: that an AIO write with `RWF_NOAPPEND` could always be recognized by its thread sleeping in `io_getevents`. The history checker found 6
linearizability violations in 23,000 operations, and none without that call. Such a write does not wait, so its flags are gone, and the thread can sleep
anywhere. io_uring has consumed its submission entry before any request. Both are identical to an ordinary append or write, so they cannot be refused either.

## sendfile and splice

Once a page is cached, the affected kernels send no request for it.

- **Invalidate the pages after the reply.** Not built. No request marks the end of the call, so an early invalidation makes it read again, and a late one leaves a stale interval.
- **Refuse to fill the cache for these calls.** Chosen. `sendfile(2)` advises a fallback to `read` after `EINVAL`. With `O_DIRECT`, the kernel takes the direct path.
  Kernels that always take it never send the refused request. Read-ahead is now synchronous, so that its thread can be inspected.

Pages that a mapping has cached are still served. `FOPEN_KEEP_CACHE` would stop an `open` from dropping the pages of mappings, but then those pages would be stale even for
a new descriptor, so it stays off.

## Cost

One writer, 14 local nodes on tmpfs, a shared 32-core VM; three alternating runs.

| | 0.3.0 | With inspection |
|---|---|---|
| 13 KB write, median, us | 1,076, 1,015, 1,036 | 1,066, 1,129, 1,094 |
| The same, p99 | 1,838, 1,618, 1,763 | 1,715, 2,433, 1,896 |
| Processor time of the mount per write, us | 625, 593, 620 | 655, 676, 670 |
| 100 B writes/s with `-o writeback` | 6,554, 6,777, 6,759 | 5,782, 5,621, 5,617 |
| Sequential faults in a mapping, MB/s | 438, 486, 480 | 301, 342, 286 |

Keeping `/proc/ID/syscall` open then gave 625 us against 590, and 6,153 writes/s against 6,641, in the one pair of runs on a quiet machine. The two pairs under other load
gave 752 against 614 and 766 against 678. The loss for mappings is not split between inspection and synchronous read-ahead.

In profiles with write leases, reading that file is 1.4% of the mount's thread for one writer, and 8 to 9% for 64. On an idle VM, a build without any inspection took 692, 753 and 798 us per write
against 701, 772 and 774 for one writer. For 64 it took 105 and 111 us against 110 and 121, at 11,384 and 10,439 writes/s against 10,810 and 9,473; a third pair was disturbed.

- **Keep 512 files open instead of 64.** Chosen, because a 65th thread made most writes open one. With 128 writers the gain was within the noise: 104, 121 and 136 us against 115, 118 and 139.
- **Skip the inspection of a leased append**, for which both meanings of the offset agree. Not built. A write that loses its lease needs the answer in the middle of its commit, and the parts of an
  asynchronous append need it for their order. The figures above bound the gain.

## Calls by path during renames

The kernel repeats a call once after `ESTALE`. If the file is replaced between the lookup and the change, the call now counts as made just before the replacement, as
on a local file system. That needs a lookup within the same call. SETATTR does not say whether it came from `fchmod`, so the rule applies only while the file is not open on this mount.
An open with `O_TRUNC` still gets the first `ESTALE`, because the repetition usually finds a file that can be written.

## seekdir

Offsets counted entries, and a seek to an earlier page listed the directory again, so 10 removals skipped 10 other entries. An open directory now keeps the entries that it has listed.

## Rare cases of the kernel's caches in 0.6.0

The kernel also stores the reply to a SETATTR or LINK without a check, whenever its caller next runs. A refresh therefore first waits for that caller.

The hidden directory's name is longer than any entry's, and resolves only for that thread.
The thread has no descriptor of `/dev/fuse`, so a kill of the mount process ends its call.

### Reaching the mount

The thread uses the first of these that exists. Without any, or after waiting 2 s for the lock of that directory, the GETATTR is answered without a refresh.

1. The directory that the mount keeps while a file is open. An OPEN that finds none gives `ENOTCONN`.
2. The mount's path.
3. Any of its mount points in the namespace of the mount process, of a thread that waits for a request, or of an opener of the file.
4. The working directory or an open directory of such a thread.

### Attributes and link counts

The kernel checks `fchmod`, `fchown` and `futimens` against its cached owner, without a request. If it may have admitted the caller as the owner, the mutation requires that owner,
and the partition checks it. The partition also clears the set-id bits: on `chown`, and on a truncation, `fallocate` or copy by a caller other than root.

Before one of several links is removed, a refresh stores the current count. Until a later call holds the inode's lock,
the mount makes the kernel discard other replies. Those that the kernel always stores get one more link, and a timeout of 0.

A refresh can need the root's lock. A call that may hold it gets `ESTALE`, so the kernel releases the lock and repeats the call.

### Node ids

When a lookup finds a known inode under another name, the mount reads the caller's system call from `/proc`.
If that is a rename, or the caller is a worker of io_uring, the lookup gets a new node id.
For a file, that id is an alias: an open of it gets `ESTALE`, and the kernel's repetition gets the file's own id.

A second node of a directory would not share its locks, watches and working directories. So a directory gets a new id only in these cases:

- It is the target of the rename.
- It is the source, another client has moved it, and this rename moves it to another directory again.

| Lookup under a new parent | Node id |
|---|---|
| The first | The old one, with a timeout of 0. The thread's next GETATTR of it confirms the move |
| By a thread with an unconfirmed move in the last 10 s | A new one, so a directory can have several nodes |
| For a rename's last component, by a worker of io_uring, or below the directory's own dentry | A new one |

### Opens

The kernel sends a lookup before each CREATE. With `O_EXCL` the partition checks the name again, so the mount can answer "absent" without a request. It does so if all of these hold:

- The last exclusive creation in the directory was by the same user, and came after as many lookups.
- The mode bits give that user write permission.
- The caller's system call has `O_CREAT` and `O_EXCL`.
- The caller's kernel stack has `fuse_atomic_open`, so the name is the last component. Reading the stack needs `CAP_SYS_ADMIN`.

The kernel truncates with a SETATTR after the OPEN, and repeats the open once after `ESTALE`.
If the second file is gone too, the truncation counts as made just before the replacement.
That holds only for a node that this call has looked up. One that `attribute_timeout_ms` has cached may have been gone before the call.

### What a caller can still notice

When another mount renames or moves a directory, relative paths and `..` follow it, with these exceptions:

- `getcwd` can give the old path or `ENOENT` until this machine uses the new path.
- `..` stays old while this machine changes the old parent for 2 s without a pause.
- If a `rename` is the first use of the new name here, the directory can get a second kernel inode. Earlier locks, `inotify` watches and `getcwd` keep the first.
- If this mount's root is covered, or only a bind mount of a subdirectory remains, the moved directory's old descriptors give `ENOTCONN` until its new path is used.

An io_uring entry is *unreadable* if its slot is reused before its completion, or the ring has `IORING_SETUP_NO_MMAP`.

In these cases the kernel answers without the mount, or hides the difference from it:

| Call | Behaviour | Remedy |
|---|---|---|
| `copy_file_range`, AIO and io_uring reads, `FIONREAD`, a new mapping, and on those kernels `sendfile` and `splice` | Use the kernel's size and pages. Those miss other clients' changes while the mount is silent for over 0.3 s, and in a few other cases. Dirty pages stay old until they are written | Lock the file first, or use `read` |
| A read of io_uring with offset -1 and an unreadable entry, or rarely a registered file | Does not advance the file offset | Pass offsets |
| A write of over 128 buffers with an unreadable entry, if its submission has to wait, or it lacks `O_DIRECT` up to Linux 6.12 | Is committed in parts, and can fail after some of them | Submit fewer buffers |
| A read into a shared mapping: by AIO or io_uring, with `O_DIRECT` from another file system, or from an immutable file whose `O_DIRECT` was set by `fcntl` | Can be lost if the mapped file is meanwhile mapped again, locked, resized or written by another client | Read into private memory, and copy |
| `sync` and `syncfs` | Wait for buffered writes only if the kernel offers `FUSE_HAS_SYNCFS`. That needs FUSE 7.47 and a mount by root | `fsync` |
