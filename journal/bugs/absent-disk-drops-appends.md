# A node without one of its disks answered "no data"

Found by a model testing storage and repair, and independently by three other models.

## Symptom

After a power loss, 7 of 14 nodes started with 3 of their 4 disks unmounted. Files of 22,000 acknowledged bytes ended at
0 or 1,100 bytes, although every disk returned intact.

## Cause

`Node` passed only the usable disks to the storage role, so the fence never set `has_unavailable_disk`, and lease
recovery took the empty answers as proof.

## Fix

Every configured directory is a disk of the storage role, usable or not. `DiskSet::find_unlisted_ranges` decides per
fragment whether an answer may be partial: always with a disk that was never opened, and for a disk that failed later
only if it held the fragment. The fence and the query of durable ranges both report that.

The identity files list the node's disks. A disk that disappears without an unusable directory to explain it was
replaced, or an empty directory stands in for it. The node cannot tell which, so it counts like a dead node for one dead
timeout of running time, and then as a loss. The files also list the directories that were mount points, and an empty
directory that no longer is one is not formatted.

Cost: with three or more such nodes, a file with an unsettled write lease waits for the disks, or for 5 minutes after
their replacement.

## What acts on "I do not have it"

An unmounted, unopened, hung or failed disk gives a partial answer or none. A rolled-back disk cannot be recognized, and is one of the tolerated losses.

| Consumer | With a partial answer | Test |
|---|---|---|
| Lease recovery | Waits for the disk or its dead timeout | `AbsentDiskLeaseTest` |
| Sealing | Covers all referenced ranges, and never shrinks | `SealCoversReferencedRangesThatNoNodeLists` |
| Relocation, drains, rebalancing | Delete a source only through a seal | `DrainKeepsTheSourcesOfAnUnsealedBackupWhileDisksAreAbsent`, `RandomAbsentDiskTest` |
| Adoption after a restore or recovery | [Confirms nothing](adoption-trusts-partial-listing.md) | `test_drain_after_restore.py` |
| Sweeps | Delete only listed fragments, on proof from the table. A lost record is given up only if fewer than ten fragments can exist | None with an absent disk |
| Health reports | Count the shards as missing | `SealedRangesOfABackupDoNotShrink`, `RandomAbsentDiskTest` |

## Rejected and failed attempts

Reporting such fragments as unanswered would have been simpler, but an unanswered fragment is not rebuilt in place, and
every new fragment on the node would have looked missing.

## Tests

`AbsentDiskLeaseTest`, `NodeIdentityTest.EmptyDirectoryInPlaceOfADiskIsNoticed` and
`MountPointWithoutItsDiskIsNotFormatted`.
