# Some synchronous writes were buffered and then lost

**Found by** a model testing the mount.

**How it showed.** On a buffered file in an outage of 14 s, a write with `O_DIRECT` from `fcntl`, and `copy_file_range` under `-o sync`, succeeded and were lost. After buffered writes had been dropped,
a write with `RWF_DSYNC` succeeded and left a hole.

**Cause.** The mount tested `O_DIRECT` only at the open. COPY_FILE_RANGE has no file flags at all. A write that bypassed the buffer also bypassed its error.

**Fix.** Each write's flags are tested, `copy_file_range` is never buffered, and every write on a descriptor with a failed buffer returns that failure.

The history checker had recorded every `ETIMEDOUT` from a write with `-o writeback` as an earlier write's error. Its AIO and io_uring writes set `O_DIRECT`, so they now have unknown outcomes of their own,
as do calls above 1 MiB. It records those as unknown unless the descriptor has already failed.

**Cost.** `copy_file_range` into a buffered file waits for its data, as on an unbuffered one.

**Tests.** `tests/cluster/test_synchronous_writes.py`.
