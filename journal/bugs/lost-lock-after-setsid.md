# A lock holder that starts a new session is not fenced (not fixed)

**Found by** a model testing the mount's locks.

**How it shows.** A process locks a file and calls `setsid`, as a daemon does. After the lock's loss, its changes of other files succeed. The locked file stays protected.

**Cause.** [The fence](lost-lock-allows-changes.md) finds a caller's locks by its session, in the mount and in the records for other clients. That keeps the changes of all other sessions free of a check.

**Attempt.** The mark in `RLIMIT_LOCKS` survives `setsid`. A caller whose session had no lock was checked with the session of the process that its mark names. The test then passed, but the change was discarded:

- The jobs of a dispatcher that locks its pid file inherit the mark too, and a new session is how they leave its fence. One job's 2,000 buffered writes took 2.3 s instead of 0.2 s, because a holder's writes are not buffered. By reading, the loss of that lock would fail all those jobs.
- It does not find a daemon whose locking parent has exited, nor any holder on another client, because the records are keyed by session.

Requiring an open descriptor of the locked file would spare those jobs, but each of their changes would read all their descriptors in `/proc`. That was not built.

**Cost.** None, because nothing was kept.

**Test.** `test_former_holder_is_fenced_in_a_new_session` is expected to fail.
