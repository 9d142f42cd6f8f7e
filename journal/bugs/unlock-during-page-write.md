# An unlock during a page write discarded later stores

**How it showed.** The mapping fuzzer failed once on a busy host, and its error was not recorded. Three loops at a load average of 50 to 75 then failed for 9 of about 830 files.
`msync` gave `EIO`, stores were lost, and the log reported another client's change, although only one mount wrote.

**Cause.** A page with a lock's boundary is written in pieces, and its copy supplies the rest for the new checksum. An unlock removed that copy at once.
The unlock first writes the dirty pages, but another process can dirty the page again. The commit of that piece then erased the checksum, or recorded the piece as the end of the file.
The page's next write conflicted.

**Fix.** An unlock keeps the copies of pages whose write is in progress. Never removing a copy at an unlock would be simpler, but costs 4 KiB for each page that was ever locked.

**A second cause.** One of 560 files still failed. A truncation within a copied page left the old tail in the copy and in the checksum. That was harmless until an unlock removed the copy.
A truncation now keeps and shortens the copy. None of about 450 files failed afterwards, which is too few to exclude a cause as rare as the second.

**Tests.** `PageWriterTest.UnlockDuringThePageWriteOfItsRangeCausesNoConflict` and `test_unlocks_during_page_writes_cause_no_conflict`.
