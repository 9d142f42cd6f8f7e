# SIGTERM failed the lock calls on mapped files

Found by a model that tested the latest fixes.

**How it showed.** The mount took 3 s to stop, and the `flock` calls in progress gave `ETIMEDOUT`.

**Cause.** Since the [fix for mappings under locks](mappings-under-locks.md), such a call needs further kernel requests to write and drop the pages. The mount stopped receiving before it waited for the call.

**Fix.** The mount refuses new lock calls on mapped files with `ENOTCONN`, and keeps receiving until those in progress have finished, for at most 3 s.

**Cost.** A stop can take 3 s longer during an outage. A call that needs more still fails.

**Test.** `test_sigterm_finishes_the_lock_calls_in_progress` in `tests/cluster/test_mapped_file_locks.py`.
