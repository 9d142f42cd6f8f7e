# The fence of a fragment with many gaps timed out

**Found by** a model that [reviewed write leases](../reviews/write-lease-review.md).

**Symptom.** In a simulation, the fence of 500 ranges on a disk with a delay of 100 ms missed its deadline. Lease recovery counts such a node as silent.

**Cause.** The search for headers made one disk operation per range.

**Fix.** One operation reads all ranges of up to 1 MiB. It has no cost.

**Test.** `FenceTest.ScanOfManyRangesOnASlowDiskFindsEveryHeaderInTime`.
