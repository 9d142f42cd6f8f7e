# `rm -r` of a deep tree did not end

Found by a model testing the release.

## Symptom

300 nested directories took 12.9 s, and 1,200 did not finish in 120 s.

## Cause

Before each change, the walk looked up every ancestor in sequence, each with its own confirmation. On a deep path that outlasted the leases, so no lookup was cached.

## Fix

The lookups share one confirmation, and 64 run at a time. With a simulated delay of 10 ms, 150 levels took 705 s before and 16 s after.

## Tests

`DeletionOfADeepTreeEndsOnASlowNetwork`

## Cost

None. The number of cached lookups still grows with the square of the depth.
