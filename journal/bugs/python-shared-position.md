# Threads that shared a Python file overwrote each other

Found by a model testing the libraries and file commands.

## How it showed

4 threads wrote 400 lines, of which 397 remained, with NUL bytes.

## Cause

The position was read before a request and advanced after it, without a lock.

## Fix

`FileCursor` holds a mutex over each read, write or seek. Line iteration advances the position by compare-and-swap, so no line is returned twice.

## Test

`test_threads_share_the_position_of_a_file` in `tests/cluster/test_python_writes.py`.
