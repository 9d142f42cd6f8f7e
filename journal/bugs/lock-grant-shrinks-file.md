# A lock grant shrank a buffered file in the kernel

**Found by** a model testing the mount's kernel caches.

**How it showed.** A lock was granted while another descriptor had buffered writes. Copies were then short, stores were dropped, and `msync` replaced the synced body with zeros.

**Cause.** A result counted as including all writes that had returned before its request. That is false for buffered writes, and each caller had to wait for them itself. Locks, opens, ACL requests and lookups by handle did not.

**Fix.** `record_attributes` decides for all callers. A result lacks the writes that are still buffered, and those that were committed with a later version. The special case of the watches is gone.

**Rejected.** A wait for the buffer in the lock handler, as the report suggested, would have left the other callers.

**Cost.** None.

**Test.** `test_lock_grant_keeps_the_size_of_buffered_writes` in `tests/cluster/mount/test_buffered_sizes.py`.
