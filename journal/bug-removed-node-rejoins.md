# A removed node rejoined after `admin recover controller`

## Symptom

Found by a model testing the operator's tools. A drained and removed node was `up` again with its old directories.

## Cause

The bans were in the controller's store, but the controller is rebuilt from the cluster map.

## Fix

They are in the map. Only a full map carries them, which every removal already forces. Bans that earlier releases stored still
apply, until a recovery of the controller.

## Test

`test_removed_node_stays_banned_after_controller_recovery`.
