# A directory kept its new volume after a recovery had undone its move

Found by a model testing the repair of conversions.

## Symptom

A recovery undid `mv /incoming/shot /show/shots/shot`, while the later conversion of `/show` survived in another partition.
New snapshots of `/` gave `ENOENT` for `/incoming/shot`. Neither a repeated conversion nor a repeated repair cleared the `volume_mismatch`.

## Cause

The repair reverses a conversion only if the volume's root is an ordinary directory again. A conversion visits only the tree below that root.

## Fix

Once the names are correct, the repair looks for inodes whose volume's root is not among their ancestors, and gives them the volume of the nearest root above them.
It uses the correction that reverses a conversion, so no logged command changes. The scan forgets files that agree with their directory, so directories are corrected first, and their files after another scan.

Unchanged are orphans in the root volume's `lost+found`, a file with links in both volumes, and all inodes while either volume has snapshots: they have preserved no versions for the enclosing volume's.
The command then names the remedy.

## Cost

A repair without such an inode pays one loop over the directories in memory. Otherwise it scans all partitions twice more, which with 5 billion files triples the time in which removals and renames are refused.
The moved tree's files are in memory for one scan.

## Test

`test_directory_whose_move_is_undone_is_in_new_snapshots` gave `not_found` without the fix.
