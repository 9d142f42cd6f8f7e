# `makedirs` created the target of a dangling symlink

Found by a model testing the clients.

## How it showed

A symlink with an absolute target below a mount point made the library create a second tree, in which mounts did not find the written frames.

## Cause

Path resolution created every missing component, including those from a symlink.

## Fix

Only the components of the given path are created.

## Test

`test_makedirs_does_not_create_the_target_of_a_symlink` in `tests/cluster/test_library_paths.py`.
