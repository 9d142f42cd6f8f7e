# A write from a mapping hangs until the end of an outage

**Not fixed.** Found by a model testing the [watch leases](stale-size-without-a-lease.md). 0.6.0 refused that write in time.

**How it showed.** In an outage of 20 s, `write(log, mapping)` took 19 s, and so did another process's append to that log.

**Cause.** The expiry had dropped the buffer's page. The kernel faults it in under the lock of the written file, and such a fault had no timeout.

**Failed attempt.** The page read of a write to the same mount failed from 1.2 s after the expiry, which gave `EFAULT` in time.
A model testing it showed that `writev(header, mapping)` then tore in an outage of 2 s. `fuse_get_user_pages` sends the bytes before the failed page as a request of their own, and then faults again. The change was reverted.

[Keeping the pages](read-into-mapping.md#keeping-the-pages-at-an-expiry) was built too, and gave wrong answers.

Not tried: also refusing the next write request of that thread. The write would still wait whenever another process's fault holds the page.

**Test.** `test_write_from_a_dropped_page_is_refused_in_time` is expected to fail.
