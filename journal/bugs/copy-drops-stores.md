# `copy_file_range` dropped stores to the rest of a page

**Found by** a model that tested applications.

**How it showed.** A process filled a mapped header of 200 bytes while another copied data behind it. 2 to 12 stores were missing after `msync`.

**Cause.** After the reply, `__fuse_copy_file_range` truncates the range's pages, rounded outwards, whether or not they are dirty. Its comment names this loss.

**Fix.** If the range starts or ends within a page that the kernel has read while the file had a writer, the mount answers `EXDEV`. The kernel then copies with ordinary writes, which [keep such stores](store-undoes-own-write.md).
That copy may read through the page cache, which the mount otherwise refuses; refusing it would fail fsx and any program without a fallback. The check is repeated after the commit.

**Cost.** Such a copy is committed in parts of 64 KiB, and its source has the [limits of a mapping](../../docs/design/file-watches.md#limits).
The first version did this for every unaligned copy into a mapped file, and a model that tested it saw 40 of 40 copies torn. The remaining case is a known issue: a torn copy needs a concurrent user of its bytes, and loses none.

**The attempt that failed.** A prototype committed the whole copy, answered `EXDEV`, and acknowledged the kernel's writes without repeating them. No read saw a torn copy, against 22 of 30.
But a signal ends the kernel's copy: with a timer, 20 of 20 committed copies returned an error or a short count. A short copy up to the page's boundary was not built, because the caller's loop would tear instead.

**Second fix.** A fuzzer still lost stores. A file's first page read [waits for the commits in progress](store-to-unfinished-write.md), and was recorded only afterwards, so the check after the commit missed it.
A page now counts from the arrival of its read. Of 2,000 first stores at random times during a copy, 798 were lost before and 30 afterwards. It has no cost.

**What remains.** The page's first read arrives between that check and the kernel's truncation. Delaying its reply does not help: the truncation waits for the page's lock, and then races with the store.
`fuse_file_mmap` sends no request, so the mount cannot know of the mapping earlier. Leaving every unaligned copy to the kernel would prevent the loss, but tears copies of files that are not mapped.

**Test.** `test_copy_keeps_the_stores_to_the_rest_of_its_page` in `tests/cluster/test_mappings_beside_calls.py`.
`test_first_store_to_a_page_during_the_commit_of_a_copy_is_stored` covers the second fix.
`test_copy_keeps_the_first_store_to_the_rest_of_its_page` and one case of `test_copy_into_a_mapped_file_is_not_torn` are expected to fail.
