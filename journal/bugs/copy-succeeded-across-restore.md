# `restore-path` succeeded across a restore

Found by a model testing deadlines.

## Symptom

The new path lacked the entries that `admin restore` had undone.

## Cause

The partial directory survived the restore, and the final rename checked nothing.

## Fix

`RollbackDetector` compares the partitions' lineages at the start and the end. It asks three nodes, because a paused process has an old map. `put`, `restore-path`, `snapshot restore`, conversions and mirrors use it.
A model testing the operator's tools later saw `publish` succeed with 258 of 601 directories unpublished, so `publish` and `unpublish` use it too.

## Rejected and wrong

A rollback was assumed to end the generation of a file that is being written. It does not, so `put` of one file checks that file's partition, also before its rename.

## Tests

`test_copy_across_a_restore_fails`, `test_put_across_a_restore_keeps_the_old_file`, `test_publication_across_a_restore_fails`

## Cost

One round trip. Such a command also fails across a recovery that has lost nothing.
