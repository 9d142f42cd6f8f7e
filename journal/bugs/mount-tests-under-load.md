# Tests of the mount that failed now and then

**Found by** a model that read and repeated the tests of `tests/cluster/mount` and `tests/cluster/access`, with 8 to 13 workers on 7 cores. That is over four times as dense as CI.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `test_concurrent_truncating_opens_succeed_on_slow_disks` | 1 to 3 of 200 opens gave `outcome_unknown`, in 3 of 12 runs on a busy disk | An open leaves the queue just before its deadline, and its commit is slow | That result is part of `contended-truncating-opens`. Any third errno still fails the test |
| `test_cut_off_mount_sends_no_zeros_beside_lookups` | Zeros in 6 of 20 runs | [An open race](sendfile-of-appended-page.md#after-a-short-network-fault) | It is expected to fail |
| `test_hard_mount_keeps_pages_whose_writeback_a_dying_process_started` | The mount crashed once | [A bug](flush-of-released-handle.md) | The product is fixed |
| `test_queued_writers_fail_in_time_and_readers_are_killable_during_an_outage` | Appends were refused after about 3 s, in 6 of 9 runs on saturated processors | The logs show a second attempt of 1.3 s, about 0.1 s after the first failure. The queue had not drained by then, so one of its writes probed the partition | This is `queued-appends`, and no fix was tried. Over 2 s is an expected failure, and over 6 s fails the test |
| The users of the fixture `written_path` | A background writer got `EIO`, in 9 of 25 runs of one test | 8 processes overwrite one byte, and the inode's lock is not fair. Their median call took 0.13 s, and the slowest 1.8 s, so the mount refused it, as `queued-appends` says | The fixture accepts that refusal, and checks the mount's log for any other |
| The users of `start_cluster_with_two_partitions` | By reading only | It required two directories to get different partitions. Each attempt advances the leader's counter, and a new leader starts at a random value | It chooses among four directories |

## Failures that needed no change

- `ECONNABORTED` on a mount of `mount_directory` appeared again in the second in which a run was interrupted. That mount runs in the foreground, in the process group of pytest, so it receives the signal too.
- Four runs of `test_sendfile_of_logs.py` got `EIO` or `ETIMEDOUT` from a write while other test runs saturated the disk. Two separate clusters logged the same stall of 2 s.
- With saturated processors, two tests exceeded a time limit once: `test_changes_are_visible_while_many_sizes_are_restored` (120 s) and `test_listing_spans_pages_and_tolerates_removal` (60 s). With three workers, they took under 48 and 9 s.
