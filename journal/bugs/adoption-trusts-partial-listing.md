# After a restore, a node without one of its disks counted as fully listed

**Found by** a model that read [the fix of drains after a restore](drain-after-restore.md).

**Symptom.** A fragment moved to a node after a backup, and its disk was unmounted during the restore. `admin drain` called the node drained, although the table had never learned of that fragment.

**Cause.** Adoption and sweeps ignored `is_partial`, so the table's locations were confirmed. A listing was also not partial when an empty directory stood in for a disk.

**Fix.** A partial listing confirms nothing, and while locations are stale, its node is swept again until a listing is complete. Listings are partial for a dead timeout after
a replacement, like the answers about ranges. Cost: after a restore or recovery, a node with a failed disk is drained only once that disk works, or 5 minutes after its replacement.

Accepting a partial listing until the node's next restart would avoid that wait, but `admin remove` would then ban a node whose disk may hold needed shards.

**Tests.** `test_node_that_lacks_a_disk_after_a_restore_is_drained_only_with_it`, `DiskFaultTest.ListingIsPartialForADeadTimeoutAfterADiskIsReplaced`.
