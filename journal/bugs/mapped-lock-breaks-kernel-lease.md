# A lock call on a mapped file broke the caller's kernel lease

Found by a model that tested the latest fixes.

**How it showed.** `SIGIO` terminated a process that held a write lease (`F_SETLEASE`) on a mapped file and called `flock`.

**Cause.** Since the [fix for mappings under locks](mappings-under-locks.md), the mount opens and closes the file to write its dirty pages. Any open breaks a write lease.

**Fix.** The mount skips that open if the `fdinfo` of the call's descriptor shows a lease. The open has `O_NONBLOCK`, so it never waits for a lease.

**Cost.** Up to four reads in `/proc` per lock call on a mapped file. Under a lease, each dirty page has its own commit.

**What remains.** A caller that the mount cannot inspect still loses its lease.

**Test.** `test_lock_calls_keep_the_kernel_lease_of_the_caller` in `tests/cluster/test_mapped_file_locks.py`.
