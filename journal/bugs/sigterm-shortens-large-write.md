# After SIGTERM, a committed append returned a short count

**Found by** a model that checked histories of mounts that are being stopped.

**How it showed.** An append of 8 MiB returned 1,048,528, and the file had grown by 8 MiB. A writer that continued from that count stored 7 MiB twice.

**Cause.** The first request [commits the whole call](torn-large-writes.md). The mount stopped receiving before the kernel had sent the others, so they failed.
The refusal of requests after a timeout on the inode could hit them too.

**Fix.** A stopping mount keeps receiving for up to 3 s while such a call is unfinished, and refuses new ones. A commit that ends later gives `ETIMEDOUT`. The later requests are exempt from that refusal.

**Cost.** During an outage, the stop can take 3 s longer.

**What remains.** If the mount process is killed between two of the replies, the kernel returns the same short count.

**Test.** `test_result_of_a_large_append_is_true_after_a_signal_to_the_mount` in `tests/cluster/test_large_writes.py`. Its SIGKILL case is expected to fail.
