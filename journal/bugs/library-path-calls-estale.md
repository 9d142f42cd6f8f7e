# The library's calls by path gave `ESTALE` during a replacement

Found by a model that checked a recorded history.

## How it showed

While a mount replaced a symlink and a file by rename, 7 to 9% of the calls of `readlink` and `chmod` on them raised `FileGoneError`.

## Cause

They resolved the path, and sent a second request for that inode.

## Fix

`read_symlink` and `create_file` take the target from the lookup. `set_permissions` and `create_hard_link` resolve the path again after `file_gone`, which means that nothing was applied, for up to 10 s.

## Test

`tests/cluster/test_library_replaced_paths.py`.
