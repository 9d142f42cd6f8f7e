# SIGTERM to a mount gave lock waiters errno 512

**Found by** a model that tested the mount's limits.

**How it showed.** A process that waited in `flock` got "Unknown error 512" when its mount was stopped.

**Cause.** The mount ended the wait with `EINTR`. `fuse_setlk` turns that into `ERESTARTSYS`, which reaches the program if no signal is pending.

**Fix.** A stopping mount answers `ENOTCONN`. It has no cost.

**Test.** `test_sigterm_to_the_mount_gives_a_waiter_enotconn` in `tests/cluster/test_locks.py`.
