# Truncating opens from outside the mount's PID namespace gave ESTALE

**Found by** a model testing the clients.

**How it showed.** Three processes called `open(O_CREAT | O_TRUNC)` on a name that another mount kept replacing. On a mount in its own PID namespace, 157 of 1,500 calls gave `ESTALE`.

**Cause.** The kernel repeats an open once after `ESTALE`, and the mount recognized the repetition by its thread id. All of these callers have id 0, so one consumed another's record.

**Fix.** With id 0, the first attempt already counts as made just before the replacement. **Cost.** Such a caller more often gets a descriptor of the replaced file, whose writes fail with `ESTALE`.

**Test.** `test_truncating_opens_from_outside_the_pid_namespace_succeed_during_renames` in `tests/cluster/test_system_calls.py`.
