# `restore-path` succeeded across a restore

Found by a model testing deadlines.

## Symptom

The new path lacked the entries that `admin restore` had undone.

## Cause

The partial directory survived the restore, and the final rename checked nothing.

## Fix

`RollbackDetector` compares the partitions' lineages at the start and the end. It asks three nodes, because a paused process has an old map. `put`, `restore-path`, `snapshot restore`, conversions and mirrors use it.

## Rejected and wrong

A rollback was assumed to end the generation of a file that is being written. It does not, so `put` of one file checks that file's partition, also before its rename.

## Tests

`test_copy_across_a_restore_fails`, `test_put_across_a_restore_keeps_the_old_file`

## Cost

One round trip. Such a command also fails across a recovery that has lost nothing.
