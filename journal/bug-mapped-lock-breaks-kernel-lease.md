# A lock call on a mapped file broke the caller's kernel lease

Found by a model that tested the latest fixes.

**How it showed.** `SIGIO` terminated a process that held a write lease (`F_SETLEASE`) on a mapped file and called `flock`.

**Cause.** Since the [fix for mappings under locks](bug-mappings-under-locks.md), the mount opens and closes the file to write its dirty pages. Any open breaks a write lease.

**Fix.** None yet.

**Test.** `test_lock_calls_keep_the_kernel_lease_of_the_caller` in `tests/cluster/test_mapped_file_locks.py`.
