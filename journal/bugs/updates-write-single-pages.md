# Updates of dirty mappings delayed other files

**Found by** a model testing the [file watches](../../docs/design/file-watches.md).

**How it showed.** Another mount wrote to 16 files that each had 4 MiB of dirty pages. A 17th mapped file then kept its old size, and blocked `flock`, for 6 to 8 s.

**Cause.** An update dropped the pages without opening the file first, so each dirty page was one commit. At most 16 files' pages are dropped at a time.

**Fix.** If the file has a writer, the update opens and closes it, which writes the pages in large requests.

**Cost.** Another client's write breaks an `F_SETLEASE` write lease on such a file.

**What remains.** The 17th file still waits for one of those writes.

**Test.** `test_fstat_after_a_remote_write_to_a_dirty_mapping_meets_the_operation_timeout` in `tests/cluster/test_page_writes.py`.
