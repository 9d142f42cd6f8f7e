# A truncation that waited for buffered writes outlasted its lock

**Found by** a model testing the fencing of lost locks.

**How it showed.** A holder called `ftruncate` while another process had a buffered write to that file in progress. The mount was paused, and another machine took the lock and wrote the file. After the pause, the truncation emptied it.

**Cause.** The locks were checked once, before the handler. The handler then waited without a limit, and its mutation got a new deadline of 10 s. Hole punches, links, extended attributes, removals, renames and recreations could wait in the same way.

**Fix.** Each of those mutations repeats the check directly before it starts, if its request is older than 0.9 s.

**Rejected.** One check inside the client would cover future handlers too, but a coroutine does not know its request. Checking all slow requests there would cancel changes in progress during an outage, also on a hard mount.

**Cost.** One more round trip for a lock holder's slow change.

**Test.** `test_change_that_waits_for_buffered_writes_does_not_outlast_the_lock`.

**A regression of the same kind.** The fix of the job start gave a large write's commit a new timeout after its last part. If the mount was paused during that part, the commit then passed under a lock check from before the pause, and replaced the next holder's data.
`test_write_in_several_parts_does_not_outlast_the_lock` failed once in a run of the suite. `WriteIsNotCommittedAfterAPauseDuringItsLastPart` shows it every time. The timeout now restarts only if the part has ended within its own.
