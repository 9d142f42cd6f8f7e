# An io_uring write was taken for the next part of an append

Found by a model testing the classification of asynchronous writes.

## How it showed

One process wrote the blocks 0, 2, 1, 3 and so on of a new file, and reused its `iovec` or ring slots. 4 to 8 of 32 writes gave `EOPNOTSUPP`. With a finished `RWF_APPEND` entry in the ring, 8 acknowledged blocks were appended instead.

## Cause

Block 0 was at the end of the file and had no readable entry, so it could be the first part of an append. That record outlived block 2, and block 1 seemed to continue it. A continuation matches any longer append entry without a comparison of bytes.

## Fix

An overwrite that extends the file ends its thread's earlier append. A continuation matches only an entry that is large enough for the kernel to split.
A reviewing model found that this was not enough if another mount wrote block 2 and the finished append had 2 MiB. So the write after an ambiguous one now matches only by its bytes.

## Test

`test_io_uring_writes_out_of_order_whose_entries_are_reused` and `test_io_uring_overwrite_is_not_taken_for_a_part_of_a_finished_append`.
