# A store undid a hole punch in its page

**Found by** a model that tested the fixes for mappings.

**How it showed.** `fallocate` cleared bytes 100 to 199 while another process on the same mount stored to byte 0. About 50 of 100 acknowledged holes had their old bytes afterwards.

**Cause.** The kernel clears its page only after the reply. A page write before that carried the old bytes, and was not ordered with the punch.

**Partial fix.** A punch or `FALLOC_FL_ZERO_RANGE` waits for earlier page writes of its range. Later ones wait for it, and omit its range if it succeeds. Now 1 to 8 of 100 holes are undone.

**Cost.** Those waits.

**Still open** for a page write that starts between the commit's response and the kernel's clearing of the page. These were rejected without a trial:

| Alternative | Reason |
|---|---|
| Omit the range until the page is read again, as after a write | `fuse_file_fallocate` keeps a partial page, so later stores to the hole would be lost |
| Omit it until the call returns | The call can wait for its last page after it has cleared the first, so a store to the first would be lost |
| Drop the file's pages before the reply | That writes every dirty page of the file, and needs an update of attributes, which the kernel ignores without `FALLOC_FL_KEEP_SIZE` |

**Tests.** `test_page_write_during_a_hole_punch_keeps_the_hole` in `tests/cluster/test_mappings_beside_calls.py`. `test_store_keeps_a_hole_that_its_mount_punches_in_the_same_page` is expected to fail.
