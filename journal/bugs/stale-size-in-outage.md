# A writer was acknowledged before a running, connected mount knew its change

**Found by** reading the limits of the [watcher records](../decisions/watcher-records.md). AIO reads and `copy_file_range` on that mount could end at the old size.

| Cause | Fix | Test in `FileWatchTest` |
|---|---|---|
| The leader stopped waiting 400 ms before the writer's deadline, even if it had just applied the change | It always waits, and answers `outcome_unknown` at the deadline | `WriteThatIsCommittedNearItsDeadlineAwaitsTheWatcher` |
| A closed connection ended the session at once | The session lasts until the timeout, and responses repeat the notifications | `WatcherWhoseConnectionHasClosedGetsTheWholeTimeout` |
| Notifications for a relayed mount went to the relay | That mount keeps a poll open | `WatcherThatReachesTheLeaderThroughARelayIsAwaited` |
| A pause of the leader used up the watchers' timeout | The timeout is counted in steps of 25 ms | `PauseOfTheLeaderDoesNotCountTowardTheWatchTimeout` |
| An open succeeded after 2.5 s without a record | It fails after 9 s | `WatchFailsIfThePartitionAnswersQueriesButCommitsNothing` |
| A read-only partition refused watches | Opens need none there, and each leader of a new lineage waits for all mounts until they are recorded | `RecoveryTest.FileOfAReadOnlyPartitionIsWatchedAtOnce` |

The first five tests failed before the change. Two more causes were found by reading, and have no test.
The leader's own abort of a repeated mutation returned the stored result without the wait.
And the mount answered each notification with a query, which an outage or its own unsettled write blocks. The notification now has the attributes.

**Wrong guess.** We expected that mounts would need over 300 ms to find the leader after a long outage. `FirstChangeAfterAnOutageAwaitsTheWatchers` passed before the change too.

**Cost.** A write that is committed in its last 300 ms beside a silent watcher is now unknown instead of acknowledged.

**Not fixed.** A mount that is paused or silently cut off stays a limit of FUSE. A running one could raise the kernel's sizes once it misses a heartbeat.
That needs a heartbeat every 100 ms from each mount to each leader, and does nothing for a paused one.
