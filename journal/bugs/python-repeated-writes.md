# Python applied writes twice

Found by a model testing the libraries and file commands.

## How it showed

After SIGINT, `io.BufferedWriter` appended its last buffer again in 9 of 10 runs, and after an unknown outcome in 3 of 3. A `write()` of 96 MiB raised `UnavailableError` with 4 MiB applied, so the documented retry duplicated them.

## Cause

`File.write()` was Python code, in which a signal handler raised directly after the acknowledgement. `BufferedWriter` keeps its buffer after any exception and writes it at `close()`. The error of a later block was passed on unchanged.

## Fix

`write`, `readinto` and `seek` are native from call to return. After an unknown append from a buffered writer, the file refuses further buffered writes; unbuffered ones continue,
because their caller decides on a repetition. A later block raises `PartialWriteError`.
Both are refusals that the two original scripts did not expect, so they were rerun as adapted copies that accept these exceptions.

## Rejected or failed

- Bound native methods as instance attributes: they do not keep the `File` alive, so `open(...).write(...)` met a closed file. Two existing tests caught it.
- A short count for a partial write: `TextIOWrapper` and most callers ignore it, and would lose the rest silently.
- Dropping the repeated buffer: a second `flush()` would then succeed for data that may not be stored.

## Test

`test_signal_does_not_repeat_a_buffered_append`, `test_buffered_writer_does_not_repeat_an_append_with_an_unknown_outcome` and `test_partly_applied_write_is_not_reported_as_refused` in `tests/cluster/test_python_writes.py`.
The last continues the write after a restart and compares the whole file. Text mode is in the second, and in `test_signal_does_not_repeat_a_text_append`.
