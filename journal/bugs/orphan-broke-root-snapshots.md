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

An operator must look into each volume.

## A volume that has lost its root

Its orphans still went to the root volume (`orphan-of-lost-volume`). The repair now creates the root again, with its old id and mode 0700, and scans a second time to give it a parent or a name.
An entry that named the lost root is then valid again. The test is `test_lost_root_of_a_volume_with_orphans_is_created_again`.

This does not help below version 3, or if the recovery undoes a conversion, so that the root exists as an ordinary directory. The orphan's whole tree would have to move to a volume that has snapshots, which a conversion refuses for good reason.
The conversion can be repeated, and the orphan moved into the volume.
