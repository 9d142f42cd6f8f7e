# The upgrade test failed when the host's disk stalled

**Found by** a full run of the tests.

**How it showed.** `test_downgrade_upgrade_and_finalization_fail_no_operation_of_the_night` once got `overloaded`.

**Cause.** Its 14 nodes shared the host's disk with other tests. A write has 1 s for its shards, so a longer stall of that disk is a failure of all nodes, and the refusal is correct.
On a private ext4 image, an `fsfreeze` of 1.3 s gave `overloaded` and `unavailable`, and one of 0.6 s gave no error. The original run was not traced, so its cause is an inference.

**Fix.** The upgrade tests keep their cluster on a tmpfs. Their load, steps and assertions are unchanged.

**Cost.** They are skipped for a user who cannot mount a file system.

**Test.** The same test. It passes while its temporary directory is frozen for 1.3 s.
