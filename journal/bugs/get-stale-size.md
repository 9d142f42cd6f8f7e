# `get -r` cut files at an old size

Found by a model testing the libraries and file commands.

## How it showed

Files that were overwritten with longer contents after the listing were copied as the new bytes with the old length, 20 of 20.

## Cause

The size came from the listing page, and nothing read beyond it.

## Fix

Attributes are fetched for each file, which costs one request. The last chunk is read with the full chunk length, so its bytes and the end of the file come from one version.

## Rejected or failed

Fresh attributes alone only narrow the window to one round trip. A separate read behind the old size would join an old head to a new tail.

## Test

`test_get_copies_what_was_written_after_the_listing` in `tests/cluster/test_file_command_safety.py`.
