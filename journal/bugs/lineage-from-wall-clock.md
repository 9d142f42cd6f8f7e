# A crashed restore target with a fast clock undid later writes

## Symptom

Found by a model reproducing suspected faults. The importing node, 60 s ahead, crashed. The restore was repeated and clients
wrote. When the node returned, its state replaced the group's.

## Cause

The lineage was the importing node's wall time in seconds, and a higher lineage replaces a lower one.

## Fix

The controller assigns lineages from the map's version, above 2^34 and thus above all stored Unix seconds. Replicas ignore
lineages below the map's, so the old group cannot commit after an interrupted `admin recover` either. That command must then be
repeated, even if the lost members return.

## Test

`DurabilityTest.OldLineageCommitsNothingAfterAnInterruptedRecovery`. In
`test_restore_that_was_interrupted_under_fast_clocks_undoes_no_later_change`, the target, the controller and the command are an hour
ahead. On release 0.4.0 it loses the later file and gets the deleted one back.

The original script delays only its target, which a restore now avoids. A copy that delays all nodes fails on release 0.4.0 and passes.
`test_cluster_that_was_restored_is_upgraded_and_restored_again` starts from the lineages of a restore by 0.4.0.
