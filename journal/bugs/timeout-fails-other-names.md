# One name's timeout failed other calls in its directory

**Found by** a model that examined [a failure of a test](tests-race-with-set-up.md).

**How it showed.** A `stat` of an unavailable file timed out. Another thread's `mkdir` in that directory then gave `EIO`, although the directory was available.

**Cause.** Callers that wait for an inode's lock cannot be killed, so for 100 ms after a timeout the mount refused other threads' requests on the inode. For a lookup, that inode is the directory.

**Fix.** After a lookup's timeout, only lookups of that name are refused at once. Any other request first fetches the directory's attributes, and proceeds if that takes under 0.5 s. Otherwise the rest of the queue is refused as before.

**Cost.** In an outage, a queue ends 0.5 s later. A model testing the fix showed that queued lookups of 5 different unavailable names timed out one by one, in 50 s.
Such a lookup now gets 1 s, so they take 14 s. Before, all were refused after 10 s, and so was a healthy creation behind them.

**Test.** `test_timeout_of_one_name_fails_no_other_call_in_its_directory` in `tests/cluster/test_lease_recovery.py`.
`test_queued_calls_on_unavailable_entries_meet_the_deadline` in `test_queued_lookups.py` requires that shorter wait, and is expected to miss the deadline.
