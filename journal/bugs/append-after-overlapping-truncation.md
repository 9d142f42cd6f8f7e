# An AIO append overwrote data after another mount's truncation

**Found by** the history checker, on a loaded machine.

**How it showed.** Two appends of one mount were written within the file. Each followed an extending write of that mount.

**Cause.** An AIO write within the kernel's size does not block, and never raises the size. [File watches](reads-without-a-request.md) can shrink the size while it is in progress, as a `stat` could before.
The mount assumed that every write raises the size, so it took the next append, at the smaller size, for an overwrite. The checker does not record which system calls it used; a test of this sequence gave the same result.

**Fix.** For 10 s after another client's truncation, a write that ends within the former size leaves the smaller sizes possible, and starts a refresh.

**Cost.** Such a write waits up to 50 ms for that refresh. A write of a hard mount that takes longer than 10 s is not covered.

**Test.** `test_append_follows_an_aio_write_that_overlapped_a_truncation` in `tests/cluster/test_file_watches.py`.
