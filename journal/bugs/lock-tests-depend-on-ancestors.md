# Two tests of lost locks depended on the ancestors of pytest

Found by CI.

## How it showed

Two tests of `tests/cluster/test_lost_locks.py` failed in CI, and passed from a shell on the same machine. The pytest process got `EIO` after its child had lost a lock.

## Cause

The tests used pytest's own process as the unrelated dispatcher. The mount [fences whatever it cannot determine](lost-lock-allows-changes.md), which includes the descendants of a process whose descriptors it may not read.
That machine's init is such a process, and CI probably shares its session. Running pytest under `setpriv --bounding-set -sys_ptrace` makes its shell uninspectable, and fails exactly these two tests.
The test of subreapers passed there for the same reason, although its bug exists.

## Fix

The dispatcher is the leader of a new session. The assertions are unchanged.

## Rejected or failed

Ignoring an uninspectable ancestor would unfence `(flock 9; sudo -u render command) 9>lock`. A new PID namespace, whose session id is 0, did not reproduce the failure.

## Test

The tests pass under that `setpriv` command.
