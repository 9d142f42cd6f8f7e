# In an outage, a reader discarded the stores of another descriptor's mapping

**Found by** a model reading the [watch leases](stale-size-without-a-lease.md).

**How it showed.** During an outage of over 10 s, a `pread` or `close` of a read-only descriptor discarded a mapping's stores. The mapping then had the old bytes, and `msync` gave `EIO`.

**Cause.** The expiry takes the dirty pages from the kernel, and defers their commit until a call waits for it. Every read and every `close` counted as such a call, and so started the commit's timeout.

**Fix.** A read waits for the watch with its own timeout. A `close` waits only if its descriptor can have a writable mapping, or if it releases a lock.

**What remains.** The kernel writes dirty pages at any read or `close`. In the first 225 ms of an outage, that page write still has the usual timeout, and its loss is reported.

**Test.** `test_stores_and_reads_of_a_mapping_outlast_an_outage`.

**Cost.** None is known; it was not measured.
