# The snapshots of an undone volume could be neither read nor deleted

Found by a model testing the operator's tools.

## Symptom

A lossy recovery undid the conversion of a volume that had snapshots. Afterwards no command listed or deleted them, and their data was never freed.

## Cause

The repair erased the volume's record, but not its snapshot list and schedule. The coordinator deletes only the snapshots that the catalog does not list.

The reversal also took the volume's inodes from those snapshots. Until then, they were readable through `.snapshots` of each directory in an intact partition.

## Fix

From cluster version 3:

- A volume with inodes and snapshots is not reversed, and keeps its record as `converting`. A repeated `volume create --existing` gives it its root again, with the snapshots and holds.
- The record of a volume without inodes is erased together with its snapshots and schedule, in one command. The repair names each snapshot.

## Rejected

- Deleting the snapshots with every record. After a lossy recovery they can have the only copy of a file, and the controller can run the repair unattended.
- Deleting a snapshot in `IN_ROUND`. A new leader would use the id of the prepared round again for other volumes. The correction gives `unavailable`, and is repeated.

## Tests

`test_undone_conversion_keeps_the_snapshots_of_its_volume`, `test_repair_deletes_the_snapshots_of_a_volume_without_inodes`,
`RepairTakesNoInodeFromAnUnfinishedSnapshot` and `RepairDeletesTheScheduleAndSnapshotsOfAnEmptyVolumeAfterItsRound`

## Cost

The enclosing volume takes no snapshots until the operator repeats the conversion. Those would have lacked the volume's inodes.
A hold does not protect a snapshot to which no path leads. Below version 3, such snapshots still keep their space.
The correction has a new field, `deletes_snapshots`.
