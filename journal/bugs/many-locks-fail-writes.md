# Thousands of locks made a job's writes fail

**Found by** a model testing limits. It came from [the fencing of lost locks](lost-lock-allows-changes.md).

**Symptom.** A job held `flock` on 10,000 files, taken newest first. Three of four writes gave `EIO`, after up to 3 s.

**Cause.** The check before a write omitted a lock only if an older one had a lower inode. In descending order it listed all, with 50 million comparisons.

**Fix.** A confirmation counts like a new grant, so afterwards the lock on the lowest inode stands for the others. Long lists are sent one at a time, and are built in one pass.
The script's 620 writes then succeeded within 0.81 s, on a loaded machine. Each write still visits all locks of its mount.

**Test.** `ClientLockTest.LocksInDescendingOrderAreListedOnceAndTheirLossIsFound`.
