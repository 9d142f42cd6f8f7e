# One full file system stopped a partition, backups and restores

## Symptom

Found by a model testing the operator's procedures. After another program had filled a leader's file system, its partition failed
all writes for at least 8 minutes, while `status` was healthy. With 64 partitions, one such voter failed every backup and kept a
restore suspended. Any full node failed `admin recover controller`, which needed every node to store the new map.

## Cause

The journal is preallocated, so the leader went on committing. Its store accepted no write, so applying paused at the limit of the
write buffer before the journal was full, and nothing demoted it. Backups and restores avoided only nodes that answered slowly.

## Fix

A replica is demoted once applying has paused for an election timeout. Sources of backups and targets of restores are chosen among
nodes whose metadata disk is not nearly full, if there are any. Only the founding member of a recovered controller must store its map.

## Test

`test_changes_and_backups_continue_beside_a_full_leader`, `test_controller_is_recovered_although_a_node_cannot_store_the_map`.
