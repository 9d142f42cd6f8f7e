# A bootstrap that had failed on a bad disk could not be repeated

## Symptom

Found by a model testing the operator's tools. After the node got an empty disk, the repeated command waited for its old id until
the timeout.

## Cause

A repetition must reuse the map of the first attempt, and required all of its nodes.

## Fix

It skips up to 2 nodes whose address a new node has taken; they become dead like any replaced node. With more, or with another
partition count, the error says to erase all nodes.

## Test

`test_bootstrap_is_repeated_after_a_failed_disk_is_replaced`.
