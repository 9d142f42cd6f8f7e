# A mirror deleted the files of a volume in its target

Found by a model testing volumes and mirrors.

## Symptom

After a nested source volume was deleted, the outer run emptied that volume's own target.

## Cause

The removal's entry lacked `is_volume_root`.

## Fix

No step enters another volume, mount or mirror. The run names it and fails.

## Tests

`test_target_of_a_nested_mirror_is_never_changed`

## Cost

A deleted source directory that had a `.quorumfs-mirror` can need a removal by hand in a directory target.
