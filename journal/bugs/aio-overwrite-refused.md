# A plain AIO write to a growing file can be refused (not fixed)

Found by a model testing the classification of asynchronous writes.

## How it showed

`fio` with `libaio` on two mounts wrote disjoint blocks of one file. 3 of 10 runs ended with `EOPNOTSUPP`; none did if the file was preallocated.

## Cause

Once `io_submit` has returned, its flags are gone. A write at a size that the kernel may just have had can be an append or an overwrite, so it is [committed only at the true end of the file](misattributed-asynchronous-writes.md).

## Fix

None. The refusal replaced the loss of about one `RWF_APPEND` record in 5,000.

## Rejected or failed

Assuming an overwrite until a descriptor has shown an append would end these refusals, but its first append could then overwrite acknowledged data. It was not built.

## Test

`test_aio_overwrite_at_an_earlier_size_of_a_growing_file_succeeds` is expected to fail.
