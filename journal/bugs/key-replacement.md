# The documented key replacement dropped the options of `cluster init`

Found by a model testing the operator's tools.

## How it showed

After the procedure, 14 of 14 nodes refused their disks under the default cluster name.

## Cause

It prescribed a new output directory, but the earlier options are stored in the old one.

## Fix

The procedure deletes the key files and repeats the command in the same directory. The code is unchanged.

## Test

`test_documented_key_replacement_changes_only_the_keys` in `tests/cluster/test_deployment.py` follows the new procedure.
