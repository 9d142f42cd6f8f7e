# A removed node rejoined after `admin recover controller`

## Symptom

Found by a model testing the operator's tools. A drained and removed node was `up` again with its old directories.

## Cause

The bans were in the controller's store, but the controller is rebuilt from the cluster map.

## Fix

They are in the map. The first fix left the bans of earlier releases in the store, so a recovery still lost them. The controller now
adds them to the map when it loads it, and every delta carries the list.

## Test

`test_removed_node_stays_banned_after_controller_recovery`, `ControllerTest.BanOfAnEarlierReleaseReachesTheMapOfEveryNode`.
