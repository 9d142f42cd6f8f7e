# On a hard mount, a creation with O_RDWR gave ETIMEDOUT

Found by a model testing the kernel's caches: a pause of 16 s failed 4 of 32 jobs.

## Cause

The handler cannot run again after its creation, so it turned a failure of the file's watch into an unknown outcome, also with `hard`.

## Fix

With `hard`, the handler repeats the watch itself. The completion of a truncating open does the same. It has no cost.

## Test

`test_hard_creation_with_read_access_waits_through_an_outage`.
