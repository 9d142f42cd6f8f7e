# A snapshot that was taken during a repair showed later writes

Found by a model testing the operator's tools. It is a gap in the fix of [orphan-broke-root-snapshots](orphan-broke-root-snapshots.md), and was in no release.

## Symptom

`admin recover` reversed an undone conversion while a snapshot of the enclosing volume was in progress.
The snapshot then showed a write that began after `snapshot create` had returned. It was listed as ready, and `fsck` reported nothing.

## Cause

The repair stops new snapshots, and then checks that none exists. It used `list_snapshots`, which omits those in `REQUESTED` and `IN_ROUND`.
An inode that was written after the cut and before its reversal had preserved no version for that snapshot.

The repetition of `volume create --existing` had the same check. There the snapshot lost the inodes that were converted.

## Fix

The response has `unfinished_count`, and both callers add it. No logged command changes.

## Rejected

A count in the response of the catalog correction would not have served the conversion.

## Not examined

A repeated conversion stops the snapshots only of the present parent volume. Its inodes can be in another one, if the volume was moved after a recovery had undone a part of it.
A snapshot of that one which starts during the pass is not noticed. No test has tried this.

## Tests

`RepairAddsNoInodeToAnUnfinishedSnapshot` and `RepeatedConversionTakesNoInodeFromAnUnfinishedSnapshot`. A blocked link between two leaders keeps the round unfinished.

## Cost

The operator must delete such a snapshot and repeat the command, as for a finished one.
