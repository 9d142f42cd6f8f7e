# A directory kept its new volume after a recovery had undone its move

Found by a model testing the repair of conversions. It is open.

## Symptom

A recovery undid `mv /incoming/shot /show/shots/shot`, while the later conversion of `/show` survived in another partition.
New snapshots of `/` gave `ENOENT` for `/incoming/shot`. Neither a repeated conversion nor a repeated repair cleared the `volume_mismatch`.

## Cause

The repair reverses a conversion only if the volume's root is an ordinary directory again. A conversion visits only the tree below that root.

## Attempts

None: it was found minutes before the last product change of the release. A fix would return the subtree to its directory's volume while neither volume has snapshots,
and must decide about files that have links on both sides.

## Test

`test_directory_whose_move_is_undone_is_in_new_snapshots` is expected to fail.
