# One short pause stalled a mount with many open files

**Found by** a model that ran the reproducer of [long registrations](long-registration-misses-changes.md) on a busy machine. It is a regression of the [watch leases](stale-size-without-a-lease.md).

**How it showed.** With 60,000 open files, copies missed acknowledged appends, and closing the files took over 60 s. On idle processors the reproducer passed. The trigger is any expiry of the leases.

**Causes.**

- After a pause, the mount visited every lease at each request while the watchdog was storing sizes. That took longer than the watchdog's deadline, so the watchdog started again.
- Each file's inflation was a task with a timer of 20 ms, and the timers starved the loop.
- All files were then queried and refreshed at once. A call's own refresh queued behind those, and a refresh that waits for 2 s counts as a success.
- That update marked each file as partially updated, so the next registration queried all of them again.

**Fix.** The handler visits only the stored sizes, and extends the deadline. 16 inflations run at a time, and 4 restorations each for files with and without writers. An update without a change marks nothing.

| 60,000 files, 14 nodes on 4 cores | Before | After |
|---|---|---|
| Slowest `copy_file_range` and `lseek` after a pause of 0.6 s | 3.9 s; 1 short, 2 failed, of 4 | 0.12 s; none of 1,115 |
| Files inflated after an outage of 2 s | 290 | 60,000 |
| Short results after that outage | 72 in 107 rounds | 0 in 1,106 |
| Closing all files after a pause | 105 s | 3.3 s |

**Cost.** Restoring 60,000 sizes takes 38 s, and 27 s of processor time.

**What remains.** All sizes must be inflated in the 75 to 150 ms before the leader's timeout. A model testing the leases cut off a mount with 19,000 files: 25 to 62% of its AIO reads were short, and 31 to 81% with the 16 slots.
The watchdog's plain loop was in time for 16,000 files in 2 runs, and inflated 52,000 in 0.4 s, so batching would only about double the limit. No notification covers several inodes.
Not built: a leader that waits longer for a mount with many watches. The deadline of a write would still bound that at some 50,000 files. `test_many_sizes_are_inflated_before_an_acknowledgement` is expected to fail.

**Two faults by reading.** Both leave a file recorded as inflated while the kernel has the exact size, so the next outage does not inflate it.
A refresh that began during the notification did not confirm the second record of `inflate_size`; 10 short outages with up to 15,000 files did not reproduce that, and it has no test.
And the reply to a lookup restores the size without a refresh. The slower restoration makes that likelier, so any reply now allows another inflation.

**Test.** `test_changes_are_visible_while_many_sizes_are_restored`.
