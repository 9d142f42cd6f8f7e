# In an outage of 3 s, a write killed the reader of a mapped page

**Found by** a model testing the [watch leases](stale-size-without-a-lease.md).

**Cause.** The expiry dropped the page, and the next fault held its lock. A `pwrite` waited for that lock, so the mount [failed the page read](write-behind-kernel-lock.md) after 1.5 s, and the reader got `SIGBUS`.

**Fix.** A page read that waits for the end of such an expiry is not cancelled.

**Cost.** The write waits until the outage ends, beyond its deadline. Only a reply releases the page's lock: an error gives `SIGBUS`, and data would be an old page that `sendfile` can send.

**Test.** `test_write_is_refused_in_time_behind_the_fault_of_a_dropped_page` fails if the reader is killed. Its check of the deadline is expected to fail.
