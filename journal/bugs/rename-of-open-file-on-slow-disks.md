# On slow disks, the rename of an open file between partitions failed

**Found by** a model testing the fix of [writes behind a kernel lock](write-behind-kernel-lock.md), which caused it.

**How it showed.** With disks of 550 ms, 4 of 5 renames gave `ETIMEDOUT` after 10 s if the file had an idle descriptor for writing. Without it they took 2.8 s.

**Cause.** Such a change is sent in attempts of 1.5 s. A transaction needs several syncs, so the abort at the end of each attempt ended it.

**Fix.** Once a leader has answered such an abort before a link, removal or rename, the next attempt has the rest of the timeout. In an outage no leader answers, and the attempts stay short.
Doubling the attempts was rejected by calculation: at 700 ms, only the third would be long enough, and too late.

**Cost.** On a partition that needs over 1 s for that change, a write that arrives during the second attempt waits for it, as in 0.6.0.

In the simulation, the rename failed from disks of 600 ms. It now takes 5.4 s there and 7.2 s at 800 ms, and still times out at 1 s.

**Test.** `InterruptibleRenameBetweenPartitionsSucceedsOnSlowDisks`. A test on a real cluster failed 2 of 8 runs with the fix, and was not kept. In the run that was examined,
delaying the disks one after another had caused hand-overs, and elections on such disks left a partition without a leader for over 5 s.
