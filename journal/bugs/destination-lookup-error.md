# `put` and `mv` replaced a destination after a failed lookup

Found by a model testing the libraries and file commands.

## How it showed

With the root partition down for 13 s, `mv /job /archive` replaced the empty directory instead of entering it, and exited with 0.

## Cause

Every error of the lookup counted as "not a directory". `put -r` had the same mistake in two further lookups.

## Fix

Only `not_found`, `not_directory` and `symlink_loop` prove absence. Other errors fail the command.

## Test

`test_failed_lookup_of_a_destination_fails_the_command` in `tests/cluster/test_file_command_safety.py`.
