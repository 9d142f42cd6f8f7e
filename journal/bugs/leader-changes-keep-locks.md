# Frequent changes of leader kept the lock of a dead mount

**Found by** a model testing the deadlines.

**How it showed.** A mount was killed, and the partition's leader was restarted every 7 s. The lock was still held after 60 s.

**Cause.** Renewal times were only in the leader's memory, so each leader started the timeout again. Claims had the same fault, with 93 s.

**Fix.** The leader logs the holders that have been silent for 3 s or more, once a second, and the next leader adds its own count. Time without a leader does not count, and each leader waits for 3 s itself.
A confirmed renewal must promise a whole timeout, because it fences changes in other partitions. So `RenewLocks` and a lock request wait until the holder has left the record. A restore or recovery clears it.

| Option | Why not |
|---|---|
| Log the wall time of each renewal | One entry per holder and second, and a dependence on clocks. An outage would end the locks of live holders |
| Send the silence with Raft's heartbeats | The next leader cannot know whether the holder renewed after the last heartbeat |

**Cost.** One log entry per second and partition while a holder is silent. A holder that returns from a pause of 3 s waits for one commit. It needs version 3.

**What remains.** Terms of under about 4 s record nothing. A deleted file without a claim still needs one term of 8 s, which delays only its space.

**Tests.** `LockOfADeadClientExpiresDuringFrequentChangesOfLeader` failed before. `LockOfALiveClientSurvivesFrequentChangesOfLeader` and `ConfirmedRenewalEndsTheSilenceForTheNextLeader` guard against an early expiry.
