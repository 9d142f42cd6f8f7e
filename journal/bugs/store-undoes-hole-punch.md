# A store undid a hole punch in its page

**Found by** a model that tested the fixes for mappings.

**How it showed.** `fallocate` cleared bytes 100 to 199 while another process on the same mount stored to byte 0. About 50 of 100 acknowledged holes had their old bytes afterwards.

**Cause.** The kernel clears its page only after the reply. A page write before that carried the old bytes, and was not ordered with the punch.

**First fix.** A punch or `FALLOC_FL_ZERO_RANGE` waits for earlier page writes of its range. Later ones wait for it, and omit its range if it succeeds. Then 1 to 8 of 100 holes were undone.

**Cost.** Those waits.

That left a page write that starts between the commit's response and the kernel's clearing of the page. These were rejected without a trial:

| Alternative | Reason |
|---|---|
| Omit the range until the page is read again, as after a write | `fuse_file_fallocate` keeps a partial page, so later stores to the hole would be lost |
| Omit it until the call returns | The call can wait for its last page after it has cleared the first, so a store to the first would be lost |
| Drop the file's pages before the reply | That writes every dirty page of the file, and needs an update of attributes, which the kernel ignores without `FALLOC_FL_KEEP_SIZE` |

**Second fix.** The second alternative was built after all. A store to the hole during the call races with it, and `truncate_inode_pages_range` can drop that store too.
The kernel waits for a page's write before it clears the page. So a page write with the old bytes arrives while the caller is still in `fallocate`, and `HoleTracker` then omits the hole.

| Risk | Rule |
|---|---|
| `/proc` shows the call of a thread that is stopped during its return, or that repeats it | The record also ends when a thread of the mount gets the inode's lock |
| A repetition gets that lock first, so stores before it are omitted, and then it fails | `msync` fails. No test reaches this case |

A fuzzer without copies, truncations and locks failed on 24 of 67 files before, and on none of 233 afterwards.
It costs a thread and about four kernel round trips per punch of a mapped page, and an inspection of the caller by the page writes that overlap it.

**Still open** for a caller that cannot be inspected or whose inspection takes over 0.8 s. By the source of 6.12.124, also on kernels that write a temporary copy of the page, because the call can return before that write arrives.
Dropping the file's pages before the reply might cover both, and is untried.

**Tests.** `test_page_write_during_a_hole_punch_keeps_the_hole` in `tests/cluster/test_mappings_beside_calls.py`. `test_store_keeps_a_hole_that_its_mount_punches_in_the_same_page` there, and `test_mapping_fuzzer.py`.
`test_store_keeps_the_hole_of_an_uninspectable_caller` is expected to fail.
