# A former lock holder overwrote its successor's data through a mapping

**Found by** a model testing the fencing of lost locks.

**How it showed.** A process held `flock` on a lock file and had the data file mapped. Its mount was paused until another had taken the lock and written. Its store and `msync` then succeeded.

**Cause.** A change verifies the locks of its caller's session, and a page write has no caller.

**Fix.** Each attempt of a page write verifies the locks of the session that opened the handle which the kernel writes through. The pages are then dropped, and `msync` gives `EIO`.

**Cost.** One more round trip per page write while that session has exclusive locks on other files. If several sessions of one machine map the file, the kernel chooses any of their handles.

**Test.** `test_store_fails_after_the_loss_of_a_lock_on_another_file` in `tests/cluster/test_page_writes.py`.
