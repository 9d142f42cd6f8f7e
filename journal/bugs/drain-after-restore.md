# A drain after a restore ended without copying anything

## Symptom

Found by a model testing disks and their replacement. Five nodes that were down during a restore were drained and removed just
after their return. All files were then unreadable.

## Cause

The restored table had no location on those nodes until a sweep adopted their fragments, and the drain took that for an empty
node.

## Fix

While a table has stale locations, its leader reports no fragments only for a node that it has swept. Cost: such a drain waits for
the node's return, and for up to 30 s more.

## Tests

`test_node_that_missed_a_restore_is_drained_only_with_its_fragments`.
