# A mount with many open files missed changes after a change of leader

**Found by** a model testing the metadata core.

**How it showed.** With 60,000 open files, appends were acknowledged after each failover while the mount's kernel still had the old size.

**Cause.** The new leader waited 300 ms for registrations, and 60 requests of 1,024 watches took longer.

**Fix.** Only a mount's first request must arrive in that period. Until its last one, it is notified of every file that the records allow it to watch.
Making writers wait for the whole registration was rejected, because its duration has no bound.

**Cost.** A registering mount can get notifications for files that it does not watch.

**Test.** `WatcherIsNotifiedDuringARegistrationThatExceedsTheTimeout`.
