# Buffered writes were committed after the loss or release of a lock on another file

**Found by** a model that checked histories of lock holders.

**How it showed.** With `-o writeback`, a job under `flock frame.lock` was paused until it lost the lock. Its buffered writes then replaced up to 1.8 MB of the next holder's fsynced frame.
Without a fault, 20 jobs that each added a row under a lock file and then exited left 14 or 15 rows.

**Cause.** The session's locks were verified when a write entered the buffer, not at its commit. An unlock waits only for the locked file's own buffer.

**Fix.** A write is not buffered while its session holds an exclusive lock on another file. Verifying at the commit was not built, because the holder may have unlocked or exited by then.

**Cost.** Such writes wait for their commit. They already waited for one round trip to verify the lock.

**Test.** `tests/cluster/test_buffered_writes_under_locks.py`.
