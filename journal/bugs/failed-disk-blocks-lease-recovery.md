# One failed disk blocked a file without a time limit

Found by a model testing the metadata.

## Symptom

An append had reached 9 nodes at a power loss. All nodes started again, one with a disk that did not open. The file
could not be read or deleted in 330 s, with a dead timeout of 10 s.

## Cause

Recovery stops waiting for one or two nodes once they are dead, and a node with one failed disk stays up.

## Fix

The fence reports `has_dead_disk` once each disk that may hold the fragment has been unavailable for the dead timeout,
and recovery counts that node like a dead one. A restart of the node restarts this time.

## Tests

`DamageDetectionTest.FailedDiskOfAFragmentIsDeadAfterTheTimeout`.
