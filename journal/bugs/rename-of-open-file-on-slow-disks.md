# On slow disks, the rename of an open file between partitions fails (not fixed)

**Found by** a model testing the fix of [writes behind a kernel lock](write-behind-kernel-lock.md), which caused it.

**How it showed.** With disks of 550 ms, 4 of 5 renames gave `ETIMEDOUT` after 10 s if the file had an idle descriptor for writing. Without it they took 2.8 s.

**Cause.** Such a change is sent in attempts of 1.5 s. A transaction needs several syncs, so the abort at the end of each attempt ended it.

**What failed.** Once a leader had answered such an abort, the next attempt got the rest of the timeout. In the simulation, the rename then took 5.4 s with disks of 600 ms and 7.2 s at 800 ms.
A model testing that fix showed that a healthy coordinator also answers the abort while the target's partition hangs. A write to a healthy partition then waited 7.7 s behind the long attempt, instead of 0.5 s.
That breaks P2, and the old bug needs disks outside it, so the fix was reverted. `RenameToAHungPartitionIsInterruptedWithinOneAttempt` shows that case.

**Not tried.** Extending a running transaction by repeating its sequence number with a new short deadline, without an abort in between.

**Test.** `InterruptibleRenameBetweenPartitionsSucceedsOnSlowDisks` is expected to fail. A test on a real cluster failed 2 of 8 runs even with the fix:
delaying the disks one after another caused hand-overs, and elections on such disks left a partition without a leader for over 5 s.
