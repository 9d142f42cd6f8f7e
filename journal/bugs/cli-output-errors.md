# Commands exited with 0, or aborted, when their output failed

Found by a model testing the libraries and file commands.

## How it showed

With standard output on a full device, `ls` exited with 0 and `ls -l` died of SIGABRT.

## Cause

Nothing checked the final flush, and the exception of `fmt::print()` terminated the process.

## Fix

The flush is checked. An uncaught `std::system_error` is printed and exits with 1.

## Rejected or failed

A `catch` in `main()`, as suggested, is never reached: `ls` prints inside a coroutine.

## Test

`test_failed_output_is_a_failure` in `tests/cluster/test_file_command_safety.py`.
