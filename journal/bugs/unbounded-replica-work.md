# A replica copy restarts, and one query can stall a partition

## Symptom

Found by a model that read the project's own records, and reproduced in simulations. A receiver that restarted after 60% of a copy
received all of it again. One query of 1,024 uncached inodes delayed appends by 0.3 s at 200 µs per read, and by 8.3 s at 8 ms.

## Cause

A copy reads a snapshot that exists only in its source's memory, and its receiver stores no position. A replica runs one query or
command at a time, and a query of attributes or extents does not yield.

## Fix

None was built. Neither loses data, and metadata is documented to need SSDs. A resumable copy needs a stored position and a durable
snapshot. A query that yields would no longer be atomic with its grant of read leases.

## Tests

`CatchUpTest.CopyResumesAfterARestartOfItsReceiver` and `SlowQueryTest.AppendsMeetTheirDeadlineOnHardDisks` are expected to fail.
`AppendsMeetTheirDeadlineOnSolidStateDisks` passes.
