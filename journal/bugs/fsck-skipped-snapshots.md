# `fsck` passed without checking a volume's snapshots

Found by a model reviewing the design, and reproduced by another.

## Symptom

Directly after a recovery it reported `snapshot_count` 0, and 15 s later a dangling entry.

## Cause

Eight immediate attempts met a lost snapshot that was not yet listed as damaged. The function then returned success.

## Fix

It repeats the walk for up to 60 s, and then reports `unreadable_snapshot`. A first version failed with an error instead, which hid the other problems of that partition.

## Tests

`PreservedRowWithoutASnapshotIsFound`, and `test_recovery_marks_the_snapshots_that_it_undoes` as a race

## Cost

`fsck` can wait some seconds after a recovery.
