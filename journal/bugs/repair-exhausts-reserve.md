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

In one later run, space was freed, but a write directly after `status` first showed it gave `no_space`, because two nodes were still marked as full.
Three further runs did not repeat that. The mark in the cluster map may lag behind the nodes' own figures; this is not confirmed.

## Tests

`SpaceLimitTest.DeletionFreesSpaceAfterARepairOnAFullCluster`.
