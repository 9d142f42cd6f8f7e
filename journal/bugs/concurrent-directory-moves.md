# Most of a burst of directory moves failed

**Found by** a model testing leases and metadata.

**Symptom.** Of 800 concurrent moves of unrelated directories, about 640 gave `EIO` after 10 s. The rate fell from 147 to 16 per second.

**Cause.** All moves need one lock. One that met it aborted and started again every 64 ms, at about five log entries each time, which delayed the holder.

**Fix.** Moves wait in memory, in arrival order, in two places. A coordinator starts one at a time, so that waiting moves lock no entry and block no listing.
The leader of partition 0 holds back a step that takes the lock until it is free, because otherwise the coordinators would still compete through the log, and a cluster can have hundreds.
A move keeps its coordinator's turn for at most 100 ms, so one that waits for a failed partition or a paused reader does not stop the others.
With 32 coordinators, that still started 320 moves per second. 600 moves had 825 conflicts in a run in which three coordinators changed their leader. The 100 ms now apply per unfinished move, up to four, and that run has 295.

**Cost.** None. Moves are still serial: those that cannot start within 7.5 s are refused with `overloaded`.

**Test.** `DirectoryMoveTest.ConcurrentMovesQueueInsteadOfConflicting`, with 4 and 32 partitions.
