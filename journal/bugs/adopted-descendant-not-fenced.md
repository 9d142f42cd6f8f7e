# A lock holder's adopted descendant was not fenced

**Found by** a model testing [the narrower fencing of lost locks](lost-lock-allows-changes.md).

**Symptom.** A job took a lock, and started a worker without the descriptor through a shell that exited. The job's runner was a subreaper. After the lock's loss, the worker overwrote the next holder's file, as it could in 0.4.0.

**Cause.** The worker's parent is then the runner, so it looks like another job.

**Fix.** A child of a PID namespace's init counts as an orphan. Cost: the jobs of a dispatcher that is such an init are fenced by each other's older locks.

**Still open** for other subreapers, because `/proc` shows neither that attribute nor a process's first parent. Fencing the whole session covered it, but failed unrelated jobs after every pause.
A prototype that took every process younger than the lock for an orphan covered it too, but failed the three tests of unrelated jobs in `test_lost_locks.py`.
The fork events of the kernel's process connector were not tried. They are available only in the initial user and PID namespaces (`cn_proc_mcast_ctl`, Linux 6.12.124).

**Tests.** `test_descendant_that_a_container_init_has_adopted_is_fenced`. `test_descendant_that_a_subreaper_has_adopted_is_fenced` is expected to fail.
