# Reads ended early on a mount that was paused, or that mapped or wrote the file

**Fixed in part.** Found by a model that read the manual's limits against the brief. [The probe of one voter](stale-size-on-cut-off-mount.md) had left it.

**How it showed.** After 0.3 s of a pause or a network fault, `copy_file_range` and AIO reads ended at the old size, and `sendfile` returned old pages. All reported success.

**Cause.** Any voter's answer counted as a connection, although only the leader decides when to stop waiting. Files with pages or writers were skipped, and a paused process does nothing.

**Fix.** A watch is a [lease](../../docs/design/file-watches.md#leases) that the leader confirms after a read barrier. At its expiry the mount drops the pages and inflates the size.
The watchdog process inflates the sizes for a mount that has stopped running.

| Option | Finding |
|---|---|
| Ask a voter, and let the leader tell the voters whom it awaits | Not built. A mount and a voter on one side of a partition would still notice nothing |
| A heartbeat without a read barrier | By reading, a deposed leader confirms for 300 ms, while a takeover needs 20 ms |
| Refuse an append at the inflated size with `unavailable` | Built. A hard mount repeated it for ever, because its offset stays. It is now `aborted` |
| Inflate files with appenders too | Not built. `fuse_direct_io` stores the request's end in the file offset, so each append in a failover would be refused or leave an offset of 1 TiB |
| Drop the pages of running programs | Not built. 3,000 machines would stop in each failover, and then read the program again |
| Let the leader wait for a silent mount | A paused mount is silent for an unlimited time, so no write could succeed within 2 s |

An inflation between the refresh of an `lseek(SEEK_END)` and its return would make that call return the inflated size. By reading, the earlier probe had that race. The mount now takes the inode's lock first.

A model testing the fix found that the expiry's page writes had the usual timeout, so an outage of over 10 s discarded stores that nobody had synchronized. They now wait for the watch, or for a call that needs them.
It also found that a system call with a buffer in a dropped page gave `EFAULT` after the timeout of page reads. It now waits too, even if it is a write to the mount.
That model found three more faults of the first version:

| Fault | Fix |
|---|---|
| A page read ended before the size was restored, so `sendfile` sent the zeros after the end of the file | A short page read waits until `statx` shows the size. The refresh itself then still waits for that page |
| With 19,000 open files, a refresh waited for over 2 s, which counts as success. `lseek(SEEK_END)` then returned 1 TiB | It repeats the refresh, and fails after 10 s. The size of a file with a writer is then not inflated again, and never by the watchdog |
| The state of 0.6.0 does not name the appenders, so an inherited one was refused | Each inherited writer counts as one |

Another model found that a record lock relative to `SEEK_END` was granted at the inflated size, so two mounts held one record. Such a lock is now refused.
A file's lease also expired while it waited for its registration with a new leader. With 60,000 open files, a leader's restart stalled reads for 0.4 to 3.5 s. Only missing heartbeats expire it now, and the slowest read took 0.14 s, as before the leases.
While the size is inflated, the kernel refuses a long `copy_file_range` within one file with `EINVAL`, because its ranges overlap. That remains.

**Cost.** A mount sends 13 requests per second to the leader of each partition in which it has a file open for reading, instead of 17 to one voter. Programs and published or frozen files need none.
If 3,000 mounts keep a file of one ordinary directory open, its leader gets 40,000 per second; that was not measured. A failover of over 150 ms drops the pages of mapped data files, and page faults wait for the next leader.
That includes a store to a page that was cached. An older script that stores during an outage and ends the outage only afterwards therefore hangs in `fuse_readahead`, and continues once the nodes resume.
A failed fault would end the program with `SIGBUS`, so the wait stays, as the known issue `mapping-waits-in-outage`. `test_store_to_a_cached_page_returns_during_an_outage` is expected to fail.

**What remains.** The [listed cases](../../docs/design/file-watches.md#limits). For a machine or control group that is paused as a whole, no fix exists.
In `fs/fuse/file.c` of 637315cb400e, `fuse_direct_IO` returns 0 if `offset >= i_size_read(inode)`, before any request, attribute timeout or lock. A program can run first after the resumption, so only a size that is always too large would help.
`fuse_file_llseek` reads that same field after its GETATTR, `generic_write_checks` takes an append's offset from it, and `filemap_splice_read` sends a cached page up to it. That would make common calls wrong.

**Tests.** `tests/cluster/mount/test_cut_off_mounts.py`, and `test_paused_mount_does_not_report_the_old_size` in `test_file_watches.py`.
`test_mount_that_is_paused_with_its_watchdog_does_not_report_the_old_size` and the scenario `read_file_with_an_appender` are expected to fail.
