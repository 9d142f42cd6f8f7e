# The deletion of a file ended its locks

**Found by** three models, which tested the kernel's caches, the metadata core and the suspects of a design review.

**How it showed.** About 8 s after a locked file was deleted, all changes of the healthy holder gave `EIO`. The file had been recreated before, or was locked just before its removal.

**Cause.** Locks belong to the inode, and only a claim kept a deleted inode. A claim names one generation, and arrives up to 2 s late.

**Fix.** The leader does not remove a deleted inode that has locks. From feature version 3, the command also skips one whose lock precedes it in the log.

**Cost.** Such a file's space is freed after its last unlock.

**Tests.** `DeletedFileStaysUntilItsLastLockEnds`, `LockThatPrecedesTheDeletionInTheLogPreventsIt`.
