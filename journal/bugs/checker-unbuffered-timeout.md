# The checker took an unknown outcome for a refusal

Found by a model that ran the history checker on a saturated machine.

## How it showed

`refused_visible` and `linearizability`: a read returned an append that the record called refused. The append had failed with `ETIMEDOUT` on a mount with `-o writeback`, whose log shows `outcome_unknown`.

## Cause

The recorder assumed that a small write is always buffered, so that its `ETIMEDOUT` belongs to an earlier write. Writes are no longer buffered while the caller's session holds an exclusive lock on another file, and the recorder has a thread that takes locks.

## Fix

`ETIMEDOUT` counts as a refusal only after a failed `fsync` of that descriptor. Otherwise it has its documented meaning. The file system is unchanged.

## Test

None forces this timing.
