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

**That left these cases,** by reading. A file can grow during all four reads, or between a refresh's drop of the page and its reply. The size must be raised before the leader stops waiting, so the wait ends after 150 ms. It is skipped while a page write or a resize waits for another mount.

**Cost.** The early size comes up to 150 ms later, and such an update drops the last page twice.
With the repeated reads, the median append beside 10 other writers and `sendfile` took 127 ms instead of 80, at 12 ms of delay (one run each).

**Test.** `test_sendfile_returns_no_zeros_for_the_appends_of_another_mount` failed 2 of 2 times without each part of the fix. Zeros beside an append of over 150 ms are its expected failure; it does not provoke them.

## The other cases

No single rule removes them all. In Linux 7.3, `fuse_splice_read` uses the page cache whatever the open flags are, and only the caller's own `O_DIRECT` avoids it.
`FUSE_NOTIFY_STORE` raises the size before it copies its data, so the mount cannot fill the page's tail first. The finder's script showed four separate causes:

| Cause | Fix | Calls with zeros, before and after |
|---|---|---|
| The drop was skipped during a page write or resize | It always runs, and page writes are answered early meanwhile | 196 of 2,582 and 0 of 1,479, beside stores at 2 ms of delay |
| The fourth read of a page was answered although the file had grown | [`EINTR`](zeros-beside-truncation.md) | Not provoked |
| The reply to a lookup raised the size without any drop | The kernel is made to ignore it while a page has zeros below that size | 6 of 3,547 and 4 of 11,488, with two writers and no delay |
| A refresh sent a size that was recorded after its drop | It drops the page again before its reply | Then 0 of 15,637 |

The last two were first taken for one. `fstat` in place of `stat` gave no zeros in 3,986 calls, which showed the lookup. A counter then showed a page with possible zeros at 641 replies of refreshes, during 4,866 appends.

**What remains.** With stores to the last page and no delay, 31 of 5,085 calls still had zeros. By reading, the writeback of a page zeroes it beyond the kernel's size before any request, and a page fault cannot be refused.
Also by reading: the kernel cannot be made to ignore the size in a reply to `SETATTR` or `LINK`, and `filemap_splice_read` can be preempted between taking the page and reading the size.

**Cost.** An update that is blocked by a page write or resize can be acknowledged up to 75 ms later.

**Tests.** `test_sendfile_returns_no_zeros_for_an_append_to_a_dirty_page` failed without the first fix. The last two need about 15 s of appends for a few failures, and have only the measurements above.
`test_sendfile_returns_no_zeros_beside_stores_to_the_last_page` is expected to fail.

## After a short network fault

**Found by** a model testing the changes above. A mount that only reads was cut off for 0.35 to 0.6 s, about once per second, and another process called `stat`.
229 of 27,515 and 20 of 29,576 calls of `sendfile` returned zeros, against 71 of 30,177 before those changes. `fstat` and `open` also cause them. Without such calls, or without the fault, there were none.

**Cause,** by reading. A reply that changes the size makes the kernel zero the last page beyond it, after waiting for that page's lock. A suspended page read holds the lock while later sizes arrive, so the zeroing then hits valid bytes.

**Fix.** The kernel is made to ignore a lookup's attributes during a page read. And the page read of `sendfile` fails with `EINTR` if a refresh with a smaller size waits for it, although the size has been raised since.
The second rule alone did not help with `stat`: 47 of 30,535 calls had zeros, against 28 of 27,355. With both, none of 124,486 had, beside `stat`, `fstat` or `open`. The first rule was not measured alone.

**Cost.** One notification per lookup during a page read, and with `attribute_timeout_ms` one more request.

**Test.** `test_cut_off_mount_sends_no_zeros_beside_lookups` failed 4 of 4 times without the fix, and passed 19 of 19 times with it.

**That fix is incomplete.** A model repeating the mount's tests ran this one beside 8 others on 7 saturated cores. It failed 6 of 20 times, with zeros in 15 of about 120,000 calls.
Each had 1 to 7 zeros as its last bytes, and ended within 0.65 s of the end of a fault. 12 were answered at once from the cached page, for up to 13 ms in a row. The other 3 had waited through the fault.
The cause was not traced. By reading, the thread that applies a reply can be delayed between storing the size and zeroing the page's tail, while a larger size arrives. No fix was tried.

The test is now expected to fail, and only for zeros at the end of the data. It therefore no longer guards the fix: without that, as few as 20 of 29,576 calls had zeros, so no count separates the two.
