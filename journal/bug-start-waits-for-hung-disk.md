# A start waits for a disk that begins to hang during its recovery (open)

Found by a model that read the project's own records.

## Symptom

A node whose disk passes the test write, and then hangs before its recovery ends, does not start with its other disks.
No data is lost, and the node counts as down.

## Cause

Recovery runs on the event loop, and creates objects that belong to it.

## Fix

None was attempted: the recovery of the journal, the index and the replicas would have to move to other threads. Remove
the directory from `directories` until the disk is replaced.

## Tests

`test_node_starts_without_a_disk_that_hangs_during_its_recovery` is expected to fail.
