# Some fatal signals did not end a call on a hard mount

**Found by** a model testing the mount.

**How it showed.** In an outage, a writer still waited 15 s after SIGQUIT, after SIGABRT, and after a SIGTERM that followed a handled SIGINT.

**Cause.** The mount looked only for a pending SIGKILL. The kernel does not add one if the signal dumps core, or if another signal is already pending.

**Fix.** A pending signal also counts if it is not blocked, ignored or caught, and terminates by default. It does not for a traced process, whose tracer can suppress it, or for the writes of a core dump.
The mount now also reads all of `/proc/ID/status`: a user with several hundred groups had the signal masks beyond the first 4,096 bytes. There is no cost.

**Test.** `test_every_fatal_signal_ends_a_waiting_write` in `tests/cluster/test_hard_mount.py`.
