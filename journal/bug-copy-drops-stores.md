# `copy_file_range` dropped stores to the rest of a page

**Found by** a model that tested applications.

**How it showed.** A process filled a mapped header of 200 bytes while another copied data behind it. 2 to 12 stores were missing after `msync`.

**Cause.** After the reply, `__fuse_copy_file_range` truncates the range's pages, rounded outwards, whether or not they are dirty. Its comment names this loss.

**Fix.** If the range starts or ends within a page that the kernel has read while the file had a writer, the mount answers `EXDEV`. The kernel then copies with ordinary writes, which [keep such stores](bug-store-undoes-own-write.md).
That copy may read through the page cache, which the mount otherwise refuses; refusing it would fail fsx and any program without a fallback. The check is repeated after the commit.

**Cost.** Such a copy is committed in parts of 64 KiB, and its source has the [limits of a mapping](../docs/design/file-watches.md#limits).
The first version did this for every unaligned copy into a mapped file, and a model that tested it saw 40 of 40 copies torn. The remaining case is a known issue: a torn copy needs a concurrent user of its bytes, and loses none.

**What remains,** by reading: that page's first fault and store fall between the reply and the caller's next run.

**Test.** `test_copy_keeps_the_stores_to_the_rest_of_its_page` in `tests/cluster/test_mappings_beside_calls.py`.
One case of `test_copy_into_a_mapped_file_is_not_torn` is expected to fail.
