# A finished io_uring append made an AIO overwrite fail

Found by a model testing the classification of asynchronous writes.

## How it showed

An AIO overwrite from the buffer of a finished `RWF_APPEND` entry gave `EOPNOTSUPP`, also when repeated.

## Cause

A request that matches an append entry at a size that the kernel cannot have had is ambiguous, as a guard against gaps in the record of sizes. That also applied to threads that were not in io_uring.

## Fix

The guard applies only to a thread in `io_uring_enter` and to a worker. Cost: other threads rely on the record of sizes alone. No gap in it is known.

## Test

`test_aio_overwrite_from_the_buffer_of_a_finished_io_uring_append`.
