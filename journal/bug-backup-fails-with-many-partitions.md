# Backups failed with 256 partitions on 9 nodes

## Symptom

Found by a model reproducing suspected faults. 12 of 13 backups failed with "64 snapshots are open".

## Cause

The limit applied to a whole node, and the snapshots of a failed attempt stayed for 30 s.

## Fix

The limit applies per group, and a failed attempt releases its snapshots.

## Test

`SnapshotLimitTest.NodeServesOpenSnapshotsOfAllItsGroupsAndReleasesThem`.
