# `sendfile` returned zeros for another mount's append

**Found by** a model checking a record of requests under load. 0.6.0 has it too.

**Symptom.** With 12 ms of network delay and no fault, 16 of 1,563 calls on a growing log returned zeros after the old end of the file. `pread` never did.

**Cause.** If an update took over 20 ms, the mount raised the kernel's size early, for asynchronous reads. The last page was still cached, or being read, with zeros after the old end.

**Fix.** The mount first drops the pages between the old and the new size, which also waits for their reads. It raises the size only as far as it was before that wait.
The finder's script then had no zeros in 6,235 calls, and none in 1,718 with 30 ms of delay.

`drop_zeroed_pages`, which the report suggested, was rejected by reading: it knows only the pages whose reads have ended.

**What remains,** by reading. The size must be raised before the leader stops waiting, so the wait ends after 150 ms. It is skipped while a page write or a resize waits for another mount.

**Cost.** The early size comes up to 150 ms later, and such an update drops the last page twice. Not measured.

**Test.** `test_sendfile_returns_no_zeros_for_the_appends_of_another_mount` failed 2 of 2 times without the fix. Zeros beside an append of over 150 ms are its expected failure; it does not provoke them.
