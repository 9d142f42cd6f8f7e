# A store to the bytes of an unfinished write was lost

**Found by** a model that tested [the fix that caused it](store-undoes-own-write.md).

**How it showed.** `pread` returned a byte of a 16 MB `pwrite` that was still running. The process stored to that byte, and `msync` succeeded. The file kept the write's byte in 39 of 40 rounds.

**Cause.** A page write omits the bytes that were committed after its page was read. The kernel drops that page when the write returns, but reads saw the write from its commit.

**Partial fix.** A read of a mapped file waits until the mount's overlapping synchronous overwrites, copies and hole punches have returned. `WriteCallTracker` polls their threads in `/proc`.
That left 1 loss in 60 rounds without an earlier page fault, because the mount learns of a mapping only by its first page read. So that read waits for the overlapping commits in progress.
Afterwards no store was lost in 320 rounds.

**Cost.** Such a read waits for up to 2 s, and the first page read for up to 0.5 s. Each copy and hole punch inspects its caller.

**Rejected without a trial.**

| Alternative | Reason |
|---|---|
| Write the bytes that differ from a copy of the page | It tears a store of which some bytes equal the old contents |
| Fail `msync` whenever bytes are omitted | It also fails for stores beside the write, which lose nothing |
| Drop the pages before the read's reply | The mount can only drop all pages of a file, which can lose a read into its mapping |

**The attempt that failed.** The last alternative was then built as a prototype: an overwrite of a cached page first dropped the file's pages, and page reads waited for its commit.
With reads by another mount, it lost none of 20 stores instead of all. But beside 8 MiB of dirty pages, a write of 1 byte took 2.4 s instead of 3 ms, which breaks the deadline.
`FUSE_NOTIFY_INVAL_INODE` could drop only the write's pages. It is untried, because [a mount that is killed in it never exits](mappings-under-locks.md).

**Still open** if the process learns of the unfinished write through another client or a mapping, if the writer is uninspectable, appends or uses AIO or io_uring, or if a wait times out.
Reads by another mount and AIO writes were reproduced; the other cases follow from the code.

**Tests.** `test_store_to_the_visible_end_of_a_large_write_is_stored` in `tests/cluster/test_mappings_beside_calls.py`. `test_store_to_a_write_that_another_mount_has_read_is_stored` is expected to fail.
For a time, the first excused a loss after a read of 0.8 s or more. It is strict again.
