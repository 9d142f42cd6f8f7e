# One full disk refused writes while its node had space

Found by a model testing the core.

## Symptom

On a full cluster with 12 or 16 disks of a few MB per node, compaction freed nothing in 3 of 8 runs.

## Cause

A fragment stayed on one disk, but its size limit follows the capacity of the whole node.

## Fix

A fragment whose disk is full continues on another disk. Reads already combined such copies.

## Tests

`DamageDetectionTest.FragmentOnAFullDiskContinuesOnAnother`.
