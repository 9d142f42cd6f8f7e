# ftruncate beside an AIO write gave EIO

**Found by** a model testing the mount.

**How it showed.** A thread submitted an AIO overwrite and called `ftruncate` before it collected the result. About 1 call in 10 failed with `EIO` on a healthy cluster.

**Cause.** The write's handler ran late, and erased the record of the thread's privilege check, which belonged to the later `ftruncate`. The mount then took the truncation for the kernel's own.

**Fix.** The [new evidence of `ftruncate`](failed-aio-truncation.md) is consumed by the next SETATTR, so successful writes no longer touch it. That has no further cost.

**Test.** `test_ftruncate_succeeds_beside_an_overwrite_of_its_thread` in `tests/cluster/test_asynchronous_io.py`.
