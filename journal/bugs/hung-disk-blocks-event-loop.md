# Deleting a replica on a hung disk hung the node

Found by a model testing storage and repair.

## Symptom

A replica was moved to a node whose first disk hung. When the move was reversed, the node stopped answering, for its
other disk too.

## Cause

Stopping the replica cancelled a flush of the store. Cancelling a disk call that has started blocks the event loop until
it returns. The installation of a snapshot had the same wait.

## Fix

`ReplicaStorage` runs its writes and flushes in its own scope, so a cancelled caller leaves them running. Writes are
serialized, so that an abandoned one cannot overtake the erasure of its descriptor. Cost: one copy of each batch, which
has about 1 MiB.

## Tests

`test_node_keeps_answering_while_it_deletes_a_replica_on_a_hung_disk` and
`ReplicaStorageTest.CancelledSnapshotInstallationLeavesItsWriteOnTheHungDisk`.
