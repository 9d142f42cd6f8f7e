# A failed unlock was applied, and a successful one was not

**Found by** two models testing metadata and suspected faults.

**Symptom.** In an outage, `LOCK_UN` gave `EIO`, which means "never applied", and the lock was released later. On an inode with 4,096 ranges, an unlock that split one returned success and left it locked.

**Cause.** An unlock is repeated in the background, but its timeout was reported as `unavailable`. The background task ignored every final error, and had already dropped the range from the client's records.

**Fix.** The timeout is `outcome_unknown` (`ETIMEDOUT`), so the caller must assume that the lock is gone. The limit has its own error, `too_many_locks` (`ENOLCK`, as POSIX specifies). An unlock returns it and keeps the range.

**Cost.** A lock request beyond the limit gives `ENOLCK` instead of `ENOSPC`.

**Tests.** `ClientLockTest.UnlockThatFailsDuringAnOutageIsCompletedLater`, which had expected the wrong error, and `UnlockThatWouldExceedTheRangeLimitFailsAndKeepsTheLock`.
