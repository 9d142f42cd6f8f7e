# A hard mount crashed after the kill of a process with uncommitted pages

**Found by** a model repeating the mount's tests under load. No release has it.

**How it showed.** In one run of `test_hard_mount_keeps_pages_whose_writeback_a_dying_process_started`, the mount exited with `std::out_of_range` at the end of the outage. 31 further runs passed.

**Cause.** `FLUSH` waits for the page writes that were answered early, as they are after the expiry of a watch. A dying caller gets its reply at once, and the handler continues.
The kernel then sends `RELEASE`, which waits for the same writes. It resumed first and removed the handle, which the `FLUSH` handler then looked up.
By reading, the old test needs the pause of the partition's leader, and an expiry before the next election.

**Fix.** The handler skips the flush of a handle that is gone. Nobody receives its result, and `release_owner_locks` still waits for the buffered writes.
No other handler uses its handle after an early reply: a page write copies what it needs first.

**Cost.** None.

**Test.** `test_hard_mount_survives_the_kill_of_a_process_with_uncommitted_pages` crashed the mount in 4 of 4 runs without the fix, and passed 20 of 20 with it.
