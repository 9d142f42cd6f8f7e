# Four leads on mappings and sizes

A model ran these on 2 cores of a loaded host, with 14 nodes on tmpfs.

| Lead | Run | Result |
|---|---|---|
| An append after an unseen truncation overlaps an open, and leaves a short size | 100 files without and 100 with buffering | No size was short |
| A store on a hard mount [hung in an outage](final-checks-0.6.0.md) | 3 nodes paused, and `sync_file_range` of the dirty page | The next store waited in `fuse_page_mkwrite` until the nodes resumed, and was stored. Without that call it did not wait there. Any writeback of the machine has that effect, and a hard mount may wait |
| An appender gets `EIO` beside page conflicts | Two mounts for 12 s, each with one appender and two processes that stored to one byte | **Not reproduced.** About 20 calls of `msync` failed, and none of 150 appends, on either of two commits |
| The background writers of `test_store_to_the_append_of_another_mount_is_written` once got `EIO` | The same workload for 12 s, beside 40 or 250 busy processes | **Not reproduced** in 5 runs |

A guess for the last two: the kernel passes the writes of a mapped file one at a time, and each waits for a page write, so the mount [refuses those that would be late](../bugs/queued-appends.md).

## A write behind a barrier

A [barrier](../bugs/misattributed-asynchronous-writes.md) waits for the inode's lock exclusively, so a later overwrite could wait for an earlier one and miss its deadline.
Three threads overwrote one file for 12 s while another mount appended to it, on disks of 300 and 600 ms. The slowest call took 1.57 s, so that was **not reproduced**.
The late writes are refused instead: with disks of 600 ms, 11 of 20 calls, against 2 of 19 without the appends.
