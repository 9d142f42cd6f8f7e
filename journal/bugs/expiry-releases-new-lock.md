# The expiry of old locks released a new one

**Found by** a model that tried suspected faults on a real cluster.

**Symptom.** Mounts resumed from a pause while the leader was expiring their locks, and each locked another file. That lock was granted and then
released, so a second mount got it too.

**Cause.** The leader listed the expired holders once, and then proposed releases for each until it had no lock at all.

**Fix.** It checks the holder's renewal time before each proposal. A lock request renews its holder before it is proposed, so every release is
earlier in the log than the new lock. The report suggested a release that names only the older locks; that needs a new command and is not necessary.

**Cost.** None. An interrupted expiry can leave some of a client's locks held; each mutation checks its own.

**Test.** `ClientLockTest.ExpiryDoesNotReleaseALockThatIsAcquiredDuringIt`.
