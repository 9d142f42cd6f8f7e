# One slow disk left all partitions suspended

## Symptom

Found by a model testing the operator's tools. With a disk delay of 2 s on one member, a restore failed after a minute, in the
middle of the switch.

## Cause

The restore staged a partition on its most complete member, even a slow one, and promoted all members in turn before it resumed.

## Fix

Restore and recovery prefer members that are not slow, and promote all at once. Once 5 vote, the others get 2 s and are then left
to the controller.

## Test

`test_restore_does_not_depend_on_a_member_with_a_hung_disk`.
