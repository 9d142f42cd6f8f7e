# Reordered disks blocked a cold start

## Symptom

Found by a model testing the operator's procedures. The storage nodes' directories were reordered while a cluster with 9 metadata
nodes was stopped. No group got a leader again.

## Cause

A storage node read the cluster map only from its first directory, and without one waited for a map from the controller. The
controller's voters waited for [the maps of ten nodes](replaced-voters-elect-leader.md).

## Fix

A start takes the newest map of all directories.

## Test

`test_cold_start_succeeds_after_each_storage_node_got_another_first_disk`.
