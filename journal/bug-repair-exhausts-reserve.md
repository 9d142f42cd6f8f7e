# Repair used up the reserve, after which deletions freed nothing

Found by a model testing storage and repair.

## Symptom

Of 16 nearly full nodes, one died and was rebuilt. Deleting 75% of the files then freed no byte, and nothing ended that
state.

## Cause

Repair could use the whole reserve, which compaction needs on 14 nodes.

## Fix

Repair may use a fifth of the reserve, because the segment size assumes that compaction has the rest. Nodes report when
that share is used, and are then no targets of repair. A rewrite in place of a relocation obeys the same limit. Backfill
may still use everything, because it has a deadline. Cost: on a full cluster, repair stops after 1% of the capacity,
until files are deleted or nodes added.

## Tests

`SpaceLimitTest.DeletionFreesSpaceAfterARepairOnAFullCluster`.
