# An orphan of another volume broke the root volume's snapshots

Found by a model reviewing the design, and reproduced by another.

## Symptom

The snapshot's listing of `lost+found.ID` gave `ENOENT`, and the mirror of `/` failed.

## Cause

The orphan kept its volume, so the root volume's snapshots hid its inode.

## Fix

From cluster version 3, the repair creates `lost+found.ID` in the orphan's own volume.

## Rejected and wrong

Converting the orphan to the root volume would change its own volume's snapshots.

## Tests

`test_orphan_stays_in_its_volume`

## Cost

An operator must look into each volume. An orphan whose volume has lost its root still goes to the root volume.
