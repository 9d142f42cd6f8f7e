# A recovery led to the deletion of a retained backup's data

Found by a model testing the operator's tools.

## Symptom

After `admin recover` from members that lagged behind the last backup, `gc run` deleted that backup's fragments. The
restore succeeded, and no file was readable.

## Cause

The recovered partition lacked the segments' records. The sweep spared such a segment only if a live file referred to
it.

## Fix

The sweep also adopts a segment that a backup from before a recovery may refer to. It deletes the fragments only if
fewer than ten can exist, counting the nodes that are silent or lack a disk.

## Tests

`FalseDeletionTest.SegmentOfABackupSurvivesTheLossOfItsRecord`.
