# Four differences from POSIX in the commands and libraries

**Found by** models testing the clients, and a comparison of 532 command lines with coreutils.

| Symptom | Cause | Now |
|---|---|---|
| `mv DIRECTORY NEW/` and `put -r DIRECTORY NEW/` gave `not_found` | [The fix of trailing slashes](trailing-slash.md) took `NEW/` for an existing directory | They create `NEW`. A file is still refused |
| `makedirs` of a file or a dangling symlink gave `ENOTDIR` or `ENOENT` | The error of the path walk was passed on | `EEXIST` |
| `exists` raised for a symlink loop or a name over 255 bytes | It knew only two errors | `False` |
| `append` of no bytes returned the offset 0 | An empty write sends no request | The size of the file |

A model testing the last fix found that it returned the size of a deleted file too. That now gives `file_gone`.
The commands' other differences are refusals or are intended, and `docs/api.md` lists them.

**Tests.** `tests/cluster/test_file_command_paths.py`, `test_exists_and_makedirs_agree_with_the_os_module`, `test_empty_append_returns_the_size` and `test_empty_append_to_a_deleted_file_is_fenced`.
