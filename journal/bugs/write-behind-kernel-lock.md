# In an outage, a write waited behind a page fault or an attribute change

**Found by** a model that checked histories of calls against the promises.

**How it showed.** A write gave `EIO` after 32 s behind another process's page fault, and after 10 s behind `fchmod` or `futimens`.

**Cause.** Those requests have a timeout of 10 s, and the kernel holds the lock of the page or inode until the reply. It repeats a failed page read twice.

**Fix.** After 1.5 s, such a request on a file with writers searches `/proc` for a write that waits for its lock. If there is one, the request fails, and so does the write when it arrives.

**Rejected.** The report suggested the deadline of a write for all those requests. Then `cp -p` would fail, and a mapping would give `SIGBUS`, in every failover of 2 s, although no write waits.

**Cost.** Beside a waiting write, the attribute change gives `ETIMEDOUT`, and the page fault can give `SIGBUS`, after 1.5 s.

**Truncations, allocations, links, unlinks and renames.** A cancelled mutation could start until its deadline of 10 s, and so follow another client's later change. That also held for the cancelled `fchmod`.
On a file with writers, `ChangeInterrupter` therefore sends these changes in attempts of 1.5 s, and a waiting write ends them at the end of one. Without such a write they are repeated for 10 s.
Giving every truncation the deadline of a write was rejected, because an open with `O_TRUNC` would fail in each short outage. In an overload, each attempt joins the leader's queue again.

A model testing that fix found that these changes failed after 10 s on disks of 1.7 s, where they had succeeded. The aborts of an unanswered attempt had short timeouts, and each added a log entry and a sync.
An attempt now has one abort, which waits until the change's deadline. The simulation did not show this; `test_changes_of_an_open_file_succeed_on_disks_that_are_slower_than_an_attempt` does.

**What remains.** A cancelled page write would lose stores. `copy_file_range` holds its target's lock while it reads, and a read has 10 s;
a shorter timeout would fail `cp` on a slow link.

**Tests.** `InterruptedTruncationDoesNotFollowAnotherClientsWrite`, `InterruptibleTruncationOutlastsAnOutage`, `test_write_is_refused_in_time_behind_changes_of_its_names`, and `test_write_is_refused_in_time_behind_other_calls` in `tests/cluster/mount/test_blocked_writes.py`.
