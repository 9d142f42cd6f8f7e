# `sendfile` returned zeros for another mount's append

**Found by** a model checking a record of requests under load. 0.6.0 has it too.

**Symptom.** With 12 ms of network delay and no fault, 16 of 1,563 calls on a growing log returned zeros after the old end of the file. `pread` never did.

**Cause.** If an update took over 20 ms, the mount raised the kernel's size early, for asynchronous reads. The last page was still cached, or being read, with zeros after the old end.

**Fix.** The mount first drops the pages between the old and the new size, which also waits for their reads. It raises the size only as far as it was before that wait.
The finder's script then had no zeros in 6,235 calls, and none in 1,718 with 30 ms of delay.

`drop_zeroed_pages`, which the report suggested, was rejected by reading: it knows only the pages whose reads have ended.

**That fix was incomplete.** A model testing it found that any `stat`, `lseek` or `open` stores the new size too, through a refresh, while the page is being read: 128 of 564 appends were sent as zeros at 2 ms of delay.
A page read that ends before a size that was recorded during it is now repeated, up to four reads in all. That covers every reply that passes a size.
The finder then saw no zeros in about 6,400 calls, with up to 11 writers.

**What remains,** by reading. A file can grow during all four reads, or between a refresh's drop of the page and its reply. The size must be raised before the leader stops waiting, so the wait ends after 150 ms. It is skipped while a page write or a resize waits for another mount.

**Cost.** The early size comes up to 150 ms later, and such an update drops the last page twice.
With the repeated reads, the median append beside 10 other writers and `sendfile` took 127 ms instead of 80, at 12 ms of delay (one run each).

**Test.** `test_sendfile_returns_no_zeros_for_the_appends_of_another_mount` failed 2 of 2 times without each part of the fix. Zeros beside an append of over 150 ms are its expected failure; it does not provoke them.
