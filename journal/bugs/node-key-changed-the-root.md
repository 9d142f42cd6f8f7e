# `volume delete -r` deleted another volume than `ls` showed

Found by a model testing the file commands.

## Symptom

With a volume's credential as `key_file`, `/scratch` meant `/orca/scratch` for `get`, and `/scratch` for the commands that use `admin_key_file`.

## Cause

Selecting the node key also selected the cluster's root.

## Fix

Commands and library calls that use the node key for a path refuse a configuration whose `key_file` has another root.

## Rejected and wrong

Resolving from the credential's root would silently change what existing scripts delete.

## Tests

`test_node_key_is_refused_beside_a_key_with_another_root`

## Cost

Such a machine needs a second configuration for administration.
