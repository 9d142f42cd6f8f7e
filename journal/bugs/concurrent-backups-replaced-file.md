# Two backups to one path both succeeded

Found by a model testing deadlines.

## Symptom

The later one replaced the earlier file.

## Cause

The test for an existing file and the rename were separate.

## Fix

The rename uses `RENAME_NOREPLACE`, or a hard link on NFS, and the loser releases its retention. The partial file's name is also synced before the retention starts, and old empty leftovers are removed.

`snapshot restore` had the same race, and now creates its entries exclusively (`OneOfConcurrentRestoresToOnePathSucceeds`).

## Tests

`test_one_of_concurrent_backups_to_one_path_succeeds`. No test cuts the power.

## Cost

One more `fsync`.
