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

## A conversion that the recovery undoes

The root then exists as an ordinary directory, while other partitions still have inodes of its volume. The enclosing volume's snapshots gave `ENOENT` for all of them, not only for orphans.

The repair now returns every such inode to the volume of that directory, before it names the orphans. The test is `test_undone_conversion_returns_all_inodes_to_the_enclosing_volume`.
It costs two more scans of the namespace, in this case only.

Moving the orphans to the root volume was rejected. Its older snapshots would see their rows, which have no stamps of that volume.
That had seemed to rule out any move. But the enclosing volume had no snapshots at the conversion.

The first version assumed that the recovery damages all later ones. A model testing it took a snapshot between the recovery and a postponed repair, and that snapshot then returned later bytes.
The repair now marks the volume as `converting`, which prevents snapshots of the enclosing one, and leaves the inodes if that has any (`test_undone_conversion_changes_no_snapshot_of_the_enclosing_volume`).

Below version 3, no logged command of the repair can change an inode's volume or create `lost+found.ID` in it, and a replica of 0.6.0 would apply a new one differently (`orphan-of-lost-volume`).
