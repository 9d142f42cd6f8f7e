# Restores took an empty path as the root

Found by a model testing the administrative commands.

## Symptom

`restore-path` with an unset variable copied the whole namespace. `snapshot restore` and `cluster init` had the same fault.

## Cause

Each split the path itself.

## Fix

They refuse an empty path, and a trailing slash after a file's name.

## Tests

`test_restore_path_checks_its_paths_and_keeps_the_flags_of_trees`, `test_empty_paths_are_refused`

## Cost

None.
