# In an outage, a write waited behind a page fault or an attribute change

**Found by** a model that checked histories of calls against the promises.

**How it showed.** A write gave `EIO` after 32 s behind another process's page fault, and after 10 s behind `fchmod` or `futimens`.

**Cause.** Those requests have a timeout of 10 s, and the kernel holds the lock of the page or inode until the reply. It repeats a failed page read twice.

**Fix.** After 1.5 s, such a request on a file with writers searches `/proc` for a write that waits for its lock. If there is one, the request fails, and so does the write when it arrives.

**Rejected.** The report suggested the deadline of a write for all those requests. Then `cp -p` would fail, and a mapping would give `SIGBUS`, in every failover of 2 s, although no write waits.

**Cost.** Beside a waiting write, the attribute change gives `ETIMEDOUT`, and the page fault can give `SIGBUS`, after 1.5 s.

**What remains.** Truncations, hole punches, links, unlinks, renames and page writes are not cancelled, because they could be applied after a later write, or would lose stores.

**Test.** `test_write_is_refused_in_time_behind_other_calls` in `tests/cluster/mount/test_blocked_writes.py`.
