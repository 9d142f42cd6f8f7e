# `ls` and `rm` differed from their namesakes

Found by a model testing the libraries and file commands.

## How it showed

`ls` printed U+009B unescaped and failed for a dangling symlink. `rm` skipped its other arguments after a failure.

## Cause

The escaping knew only ASCII, `ls` always followed a symlink, and the loops over arguments returned at the first error.

## Fix

C1 control characters are escaped, an unresolvable symlink is shown itself, and `rm`, `mkdir` and `buffering` try every argument.

## Test

`test_ls_and_rm_behave_as_their_namesakes` in `tests/cluster/test_file_command_safety.py`.
