# Probes stopped backfill onto a disk that serves one operation at a time

Found by the simulation of [slow disks](slow-disk-exceeds-backfill-deadline.md).

**Symptom.** At 1.5 s per operation, 1 of 800 segments was complete after 10 minutes.

**Cause.** A probe is not cancelled at its deadline, and its owner repeats it. The probes arrived faster than the disk served them, so every rebuild timed out behind them.

**Fix.** While a probe is overdue on a disk, further ones wait, and fail at their deadline without using the disk.

**Cost.** One slow probe delays the others of its disk. Such a disk still stores few fragments per minute, so a larger debt exceeds the deadline.

**Tests.** `BackfillTest.ProbesLeaveTimeForBackfillOnADiskThatServesOneOperationAtATime`, with 300 segments.
