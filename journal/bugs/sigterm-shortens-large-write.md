# After SIGTERM, a committed append returned a short count

**Found by** a model that checked histories of mounts that are being stopped.

**How it showed.** An append of 8 MiB returned 1,048,528, and the file had grown by 8 MiB. A writer that continued from that count stored 7 MiB twice.

**Cause.** The first request [commits the whole call](torn-large-writes.md). The mount stopped receiving before the kernel had sent the others, so they failed.
The refusal of requests after a timeout on the inode could hit them too.

**Fix.** A stopping mount keeps receiving for up to 3 s while such a call is unfinished, and refuses new ones. A commit that ends later gives `ETIMEDOUT`. The later requests are exempt from that refusal.

**Cost.** During an outage, the stop can take 3 s longer.

## After a kill

**How it showed.** If the mount process was killed between two of the replies, the kernel returned the same short count.
`fuse_direct_io` builds each request only after the last one's reply, and ends with `res > 0 ? res : err`. So after a kill between two replies, the result is the length of the answered parts, whatever is stored.

| What is stored when the first part is answered | Result of a kill before the last reply |
|---|---|
| The whole call, as now | The count is too short |
| Only the answered parts | The count is true, but every large write can tear, without any fault |
| Nothing | The count includes bytes that were never stored |

A first reply for more bytes than its request gives `EIO` (`fuse_send_write`). Only `fuse_direct_IO` sends all parts at once and reports one error, and a synchronous call reaches it only with `O_DIRECT` on a file without `FOPEN_DIRECT_IO`.

**Fix.** The mount records each such call in shared memory: its last request, and the end of its written data. The watchdog answers that request and the following ones before it aborts the connection.
It accepts only a request of the same thread and handle at the next offset, and the mount removes the record before it writes other data of that thread.
A part that the dead process has read, but not recorded, has an unknown id, so the watchdog sends `FUSE_NOTIFY_RESEND`.

| Kill during an append of 16 MiB, with a prototype | True counts |
|---|---|
| Before | 0 of 30 |
| The watchdog answers the queued parts | 16 of 30 |
| It also has the others sent again | 30 of 30 |

The notification exists from Linux 6.9, but is used only from 7.2. Before commit f8fce75fedf7, `fuse_resend` left an interrupted request in the list of interrupts.

**Cost.** One update of that table per part. If a live writer sends no further part, the abort of a dead mount comes 2 s later.

**A regression.** A model testing this fix found that a new mount in those 2 s failed with "is mounted already". Its check of the old mount got `ECONNABORTED`, which now counts as dead too.
The test is `test_mount_that_dies_during_the_check_is_replaced`. A killed writer that is still a zombie causes that delay also on an idle mount.

**What remains.** The watchdog can be killed too, or absent. A call of over 64 MiB has several commits, and a kill during a later one can leave it uncounted. Two writers whose thread ids are equal modulo 4,096 share one record.

**Test.** `test_result_of_a_large_append_is_true_after_a_signal_to_the_mount` in `tests/cluster/mount/test_large_writes.py`. Its case without the watchdog is expected to fail.
