# Concurrent opens of a moved file failed

**Found by** a model that checked histories against the promises.

**Symptom.** 400 jobs opened a log for appending through the library, with no fault. It had been renamed from another partition. A third got `EIO` after 10 s, and the partitions wrote 47 times the usual log entries.

**Cause.** The library opened by a creation. With the entry and the inode in different partitions, that is a transaction which locks both. The other attempts each proposed a new log entry every 64 ms, which also delayed the lock's holder.

**Fix.** The library looks the file up first, unless it truncates. Creations, renames and links that meet a lock wait outside the log, in one queue per entry or inode, as [directory moves](concurrent-directory-moves.md) do.
The queue alone would leave the opens serial. Cost: one more request for a new file. Truncating opens of such a file are still serial, and are refused after 7.5 s in the queue.

**Tests.** `tests/cluster/test_contended_opens.py` and the `WaitOutsideTheLog` cases of `ContentionTest`.
