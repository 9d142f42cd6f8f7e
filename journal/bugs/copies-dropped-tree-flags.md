# Mirrors and restores dropped the attributes of trees

Found by a model testing volumes and mirrors.

## Symptom

Restored frames could be overwritten, and a restored directory for temporary files gave `ESTALE`.

## Cause

Only `is_buffered` was copied.

## Fix

All three flags are copied in both directions, and the copy of a frozen file is frozen.

## Tests

`test_volume_gets_the_flags_of_trees`, `test_restore_path_checks_its_paths_and_keeps_the_flags_of_trees`

## Cost

A target volume no longer keeps a write-once flag that its source lacks.
