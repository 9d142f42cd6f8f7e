# `mkdir -p` in a snapshot hid all snapshots

Found by a model testing volumes and mirrors.

## Symptom

It created a real `.snapshots`, and `get -r` of a snapshot then copied nothing. `rm -rf` in a snapshot succeeded without effect.

## Cause

Only the walks of reads knew the virtual name.

## Fix

The walks of changes enter snapshots too, and give `not_permitted`. `makedirs` of a directory that a snapshot has succeeds.

## Tests

`test_changes_of_snapshot_paths_are_refused`

## Cost

None. The libraries give `EPERM`, because no error code maps to `EROFS`.
