# A write from a mapping hung until the end of an outage

**Found by** a model testing the [watch leases](stale-size-without-a-lease.md). 0.6.0 refused that write in time.

**How it showed.** In an outage of 20 s, `write(log, mapping)` took 19 s, and so did another process's append to that log.

**Cause.** The expiry had dropped the buffer's page. The kernel faults it in under the lock of the written file, and such a fault had no timeout.

**Fix.** On a mount without `hard`, the page read of a write to the same mount fails from 1.2 s after the expiry. That time counts from the expiry, so the kernel's repetitions fail at once.

**Cost.** The error is `EFAULT`, because the kernel fails the call before any request. A write to another mount still waits.

**Test.** `test_write_from_a_dropped_page_is_refused_in_time`.
