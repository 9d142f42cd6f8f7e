# A killed lock holder's write replaced the next holder's

**Found by** a model testing the metadata core.

**How it showed.** A holder was killed inside a write to a file of another partition, over a route with a delay of 400 ms. That write applied after the next holder's acknowledged one.

**Cause.** A cancelled change is aborted in the background, and only requests to its own partition waited for that. The release of the lock did not.

**Fix.** A release, or a conversion to a shared lock, waits for the changes that the client has abandoned since the lock was requested, in all partitions.
The wait ends 10 s after their deadlines. By then no leader appends them, and a partition that has lost its majority decides them before it serves anybody.
Without that limit, one failed partition would keep unrelated locks for as long as it is down.

**Cost.** After a change that timed out in an unavailable partition, the locks that the mount held at that time are released up to 20 s late.

**Test.** `CancelledChangeInAnotherPartitionPrecedesTheNextHolder`.
