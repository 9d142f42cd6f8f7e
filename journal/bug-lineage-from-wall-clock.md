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

`DurabilityTest.OldLineageCommitsNothingAfterAnInterruptedRecovery`.

The original script delays only its target, which a restore now avoids. A copy that delays all nodes fails on release 0.4.0 and passes.
A cluster that 0.4.0 had restored was upgraded once by a script, and then restored from old and new backups.
