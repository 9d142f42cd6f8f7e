# A lock holder's adopted descendant was not fenced

**Found by** a model testing [the narrower fencing of lost locks](lost-lock-allows-changes.md).

**Symptom.** A job took a lock, and started a worker without the descriptor through a shell that exited. The job's runner was a subreaper. After the lock's loss, the worker overwrote the next holder's file, as it could in 0.4.0.

**Cause.** The worker's parent is then the runner, so it looks like another job.

**Fix.** A child of a PID namespace's init counts as an orphan. Cost: the jobs of a dispatcher that is such an init are fenced by each other's older locks.

That left other subreapers, because `/proc` shows neither that attribute nor a process's first parent.

| Option | Result |
|---|---|
| Fence the whole session | Failed unrelated jobs after every pause |
| Take every process that is younger than the lock for an orphan | Failed the three tests of unrelated jobs in `test_lost_locks.py` |
| The fork events of the process connector | Not built. They exist only in the initial namespaces (`cn_proc_mcast_ctl`, Linux 6.12.124) |
| An inherited `perf_event_open` | Not built. It needs a buffer per processor and holder, and containers forbid it |
| **A value that the kernel copies at `fork`** | Chosen |

**Second fix.** At an exclusive lock, the mount stores the id of the caller, and of the file's opener, in that process's soft `RLIMIT_LOCKS`. Linux has not enforced that limit since 2.4.25, and it survives `fork`, `execve` and adoption.
A process whose value differs from its parent's was started elsewhere, and counts as an orphan. A dispatcher's own jobs have its value, so they stay unfenced.

**Cost.** `ulimit -x` shows a number above 2^62 in a holder and its later children. A lock request reads one more file of `/proc`.
A mount without `CAP_SYS_RESOURCE` can mark only the processes of its own user, and none can mark a process whose hard limit is finite.

**Tests.** `test_descendant_that_a_container_init_has_adopted_is_fenced` and `test_descendant_that_a_subreaper_has_adopted_is_fenced`.
