# `node --check` accepted what the start refused

Found by models testing the commands and the operator's tools.

## How it showed

The check passed for `storage.reserved_percent = 90`, for a disk of another cluster or node, and for a regular file as a directory. The node then did not start.

## Cause

The storage and replication options were validated only when their services started, and the check read no `identity` file.

## Fix

Reading the configuration validates both sections, so errors have their file and line. The check reads the identities with the code of the start.

## Test

`tests/cluster/test_node_check.py`.
