# A test aborted its nodes during the first hour after a boot

**Found by** a model that ran the recovery tests on a machine with 47 minutes of uptime.

**Symptom.** In `test_restore_that_was_interrupted_under_fast_clocks_undoes_no_later_change`, the processes aborted on the result of `timerfd_settime`.

**Cause.** libfaketime subtracts its offset, here 3,600 s, from absolute timer values, even on a clock that it does not change. Below that uptime the value is negative. Above it, timers expire at once.

**Fix.** The event loop makes the system call directly. The test is unchanged: it failed at 47 minutes of uptime, and passed with the fix at 52.
