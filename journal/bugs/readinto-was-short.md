# `pickle.load` failed above 64 MiB

Found by a model testing the file commands.

## Symptom

It reported "pickle data was truncated" for an intact file. Another model found that `readline(10)` gave `E2BIG` in a long line, and that iteration missed a `pwrite`.

## Cause

`readinto` made one read, and pickle takes a short result as the end.

## Fix

It continues until the buffer is full or the file ends. `readline(size)` no longer needs the line's end, and an iterator discards its block after a change through its own file.

## Tests

`test_python_reads.py`

## Cost

None.
