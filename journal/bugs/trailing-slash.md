# The libraries ignored a trailing slash, and took an empty path for the root

Found by a model testing the libraries and file commands.

## How it showed

`rename`, `open` and `unlink` replaced, truncated and deleted the regular file `/final` when given `/final/`. `chmod("")` changed the root.

## Cause

Splitting a path dropped empty components.

## Fix

`EntryLocation` carries `requires_directory`, and each operation has the error of its system call. A symlink target that ends in a slash requires a directory too.

## Test

`test_methods_agree_with_the_os_module` in `tests/cluster/test_library_paths.py` compares the errors and resulting trees of 506 calls with a local file system.
