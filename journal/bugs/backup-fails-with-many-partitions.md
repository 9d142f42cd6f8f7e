# Backups failed with 256 partitions on 9 nodes

## Symptom

Found by a model reproducing suspected faults. 12 of 13 backups failed with "64 snapshots are open".

## Cause

The limit applied to a whole node, and the snapshots of a failed attempt stayed for 30 s. Attempts failed in the first place
because the creation of each snapshot returned a page of 256 KiB: 64 MiB had to arrive within the pause of 500 ms.

## Fix

The limit applies per group, a failed attempt releases its snapshots, and the first page has one record.

## Failed attempts and alternatives

With only the limit and the release fixed, 1 of 3 runs on a saturated machine still failed all 8 attempts, with "changed during
the pause".

## Test

`SnapshotLimitTest.NodeServesOpenSnapshotsOfAllItsGroupsAndReleasesThem`,
`DurabilityTest.CreationOfABackupSnapshotTransfersOneRecord`.
