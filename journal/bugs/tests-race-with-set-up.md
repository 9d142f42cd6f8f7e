# Cluster tests raced with their set-up

Found by a full run of the tests.

## How it showed

`test_write_without_quorum_is_refused_and_releases_the_gil` had a write acknowledged just after three of 14 nodes were sent SIGSTOP. In `test_mount_deletes_a_blocked_file_but_reports_no_size`, `rm` gave `EIO`.

## Cause

`kill` returns before the process has stopped. That is the probable cause of the first; the run was not traced. The log of the second shows that `rm` came 78 ms after the test's own `stat` had timed out, within the 100 ms in which the mount refuses other threads.

## Fix

`pause_nodes` waits until no thread of the nodes runs or sleeps. The second test lets the 100 ms pass. No assertion has changed. The refusal itself was [fixed later](timeout-fails-other-names.md).

The expected failure of `test_descendant_that_a_subreaper_has_adopted_is_fenced` is not strict, because a late lock check also fails its `rm`.

`test_recovery_continues_from_a_slow_member_that_is_most_complete` once recovered all files from a restarted node, which the remaining voter had probably updated while it still led. Its set-up now waits for the end of that leadership.

## Test

The same tests.
