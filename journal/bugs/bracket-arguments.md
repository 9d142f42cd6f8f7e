# `rm -r '[a,b]'` deleted `a` and `b`

Found by a model testing the libraries and file commands.

## How it showed

The named entry stayed, two other trees were removed, and the command exited with 0.

## Cause

CLI11 2.1 splits a bracketed value of every option that takes several values (`Option::_add_result`). It also ends a subcommand at the argument `++`.

## Fix

`parse_verbatim_arguments()` appends a NUL byte to such arguments, and gives every option of every command a transformation that removes it.

## Rejected or failed

`allow_extra_args(false)` turns the splitting off, but by the source of `_parse_positional` such an option then takes only one value.

## Test

`test_arguments_are_taken_verbatim` in `tests/cluster/test_file_command_safety.py`.
