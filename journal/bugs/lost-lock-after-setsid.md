# A lock holder that starts a new session is not fenced (not fixed)

**Found by** a model testing the mount's locks.

**How it shows.** A process locks a file and calls `setsid`, as a daemon does. After the lock's loss, its changes of other files succeed. The locked file stays protected.

**Cause.** [The fence](lost-lock-allows-changes.md) finds a caller's locks by its session, in the mount and in the records for other clients. That keeps the changes of all other sessions free of a check.

**Not built.** The mark in `RLIMIT_LOCKS` survives `setsid`, and could name the holder. Every change on a machine with a lock would then read `/proc`, and the records would need a second key.

**Test.** `test_former_holder_is_fenced_in_a_new_session` is expected to fail.
