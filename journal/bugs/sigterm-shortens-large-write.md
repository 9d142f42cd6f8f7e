# After SIGTERM, a committed append returned a short count

**Found by** a model that checked histories of mounts that are being stopped.

**How it showed.** An append of 8 MiB returned 1,048,528, and the file had grown by 8 MiB. A writer that continued from that count stored 7 MiB twice.

**Cause.** The first request [commits the whole call](torn-large-writes.md). The mount stopped receiving before the kernel had sent the others, so they failed.
The refusal of requests after a timeout on the inode could hit them too.

**Fix.** A stopping mount keeps receiving for up to 3 s while such a call is unfinished, and refuses new ones. A commit that ends later gives `ETIMEDOUT`. The later requests are exempt from that refusal.

**Cost.** During an outage, the stop can take 3 s longer.

**What remains.** If the mount process is killed between two of the replies, the kernel returns the same short count.
`fuse_direct_io` builds each request only after the last one's reply, and ends with `res > 0 ? res : err`. So after a kill between two replies, the result is the length of the answered parts, whatever is stored.

| What is stored when the first part is answered | Result of a kill before the last reply |
|---|---|
| The whole call, as now | The count is too short |
| Only the answered parts | The count is true, but every large write can tear, without any fault |
| Nothing | The count includes bytes that were never stored |

A first reply for more bytes than its request gives `EIO` (`fuse_send_write`). Only `fuse_direct_IO` sends all parts at once and reports one error, and a synchronous call reaches it only with `O_DIRECT` on a file without `FOPEN_DIRECT_IO`.
The watchdog could answer the remaining parts, but it would need the mount's table of calls in shared memory, and the usual kill of a control group ends it too. It was not built.

**Test.** `test_result_of_a_large_append_is_true_after_a_signal_to_the_mount` in `tests/cluster/test_large_writes.py`. Its SIGKILL case is expected to fail.
