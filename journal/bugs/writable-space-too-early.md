# `status` showed writable space while writes gave `no_space`

## Symptom

Seen once by a model that ran the script for a full cluster. With heartbeats 3 s apart it repeats.

## Cause

`status` asked the nodes for their space, but clients follow the cluster map, which is a heartbeat behind.

## Fix

In `status` and `df`, a node that the map shows as full has no space. `status` also shows none while placement or full metadata
disks refuse writes.

## Tests

`test_space_is_reported_only_once_it_is_writable`.
