# The restart of a mount fenced the holders of its valid locks

**Found by** a model reading [the lock records](lost-lock-on-other-clients.md).

**How it showed.** A mount with a bind mount in a container was stopped and started again, which keeps its locks. In between, a holder's changes through another mount gave `EIO`. A mount that is paused by `SIGSTOP` keeps its descriptors, and is not affected.

**Cause.** The process that keeps the connection closed the descriptors of the lock records, so the mount counted as dead.

**Fix.** It keeps them until the successor has opened them. The partition then decides whether the lock is valid.

**Test.** `test_lock_holder_of_a_parked_mount_is_not_fenced_on_another_mount`.

**Cost.** None is known.
