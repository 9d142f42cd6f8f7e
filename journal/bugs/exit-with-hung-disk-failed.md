# A node that exited beside a slow disk reported a crash

**Symptom.** In a full run of the tests, a stopping node logged `exiting without waiting`, then `fatal system error: epoll_ctl: Bad file descriptor`, and exited with status 1.

**Cause.** A thread in a hung disk call keeps the process's descriptors open, so that exit first replaces its sockets. The listener's thread still ran, found its socket replaced, and threw. The window lasts until `_Exit`, and grows with the number of sockets.

**Fix.** From the first replacement on, an uncaught exception only suspends its thread.

**Cost.** None.

**Test.** `ThreadThatLosesItsSocketDoesNotFailTheExit` failed in 10 of 10 runs without the fix.
