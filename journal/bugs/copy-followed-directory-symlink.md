# A recursive copy overwrote a directory that nobody had named

Found by a model testing the file commands.

## Symptom

`put -r textures /show` replaced the files of `/library`, to which `/show/textures` led. `get -r` did the same.

## Cause

The test for a symlink came after the source's name was appended. `get` also took a failed `stat` for an absent directory.

## Fix

Only the destination argument itself is followed. A failed `stat` ends the command.

## Tests

`test_copies_follow_only_a_directory_symlink_that_is_their_argument`

## Cost

None.
