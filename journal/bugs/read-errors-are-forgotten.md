# A disk forgot the read errors of all but 64 fragments

Found by a model testing stored data.

**Symptom.** One sector of each of 150 fragments gave `EIO`. 64 were repaired, `backfill wait` succeeded, and 4 losses then made 86 of 270 files unreadable.

**Cause.** The table of fragments that awaited their second read had 64 entries, and an error beyond that left no state.

**Fix.** The table has no limit, and semaphores limit the concurrent second reads instead. A search along the path from noticing damage to repairing it found more places that dropped work:

| Place | Now |
|---|---|
| An error in other blocks of a fragment that was already in the table | Added to its entry |
| `backfill wait` within the minute before the second read | The survey starts the second reads, and waits for them |
| A file that cannot be opened was only logged | Reported to the owner |
| The scrub skipped its throttle after an error | Charged |
| At most 65,536 requested parity checks, which also ended after a failed read of digests | No limit; repeated until complete |
| A reader reported a mismatch only after a successful attempt, and not before its process exited | Reported after any attempt; a client's shutdown waits for it |
| A node restarted after its report, so the owner saw complete ranges | The owner [reads all shards](known-wrong-shard-counts-as-durable.md) |

**Rejected.** Failing the disk beyond a limit: a controller reset on five nodes would then make data unavailable until restarts.

**Remaining.** `status` shows a read error only after its second read. One error proves no damage, and counting it would relocate fragments after each controller reset.

**Restarts.** A node that restarted within that minute forgot the error. The first error now starts a checkpoint, which stores the blocks in the disk's state; 0.6.0 ignores that field. A new kind of journal record would have been durable sooner, but 0.6.0 could not replay it after a downgrade. A crash before that checkpoint still leaves the error to the next read or scrub.

**Cost.** Memory for each unreadable fragment until its repair. A transient error during a `backfill wait` causes a needless repair.

**Tests.** `DiskFaultTest.ReadErrorsOfManyFragmentsAreAllReported`, `ReadErrorThatFollowsATransientOneIsReported`, `ReadErrorIsRememberedAcrossARestart`, `KnownDamageTest`.
