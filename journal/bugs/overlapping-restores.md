# Overlapping restores corrupted the namespace

## Symptom

Found by a model testing the operator's tools. Two restores 0.2 s apart both succeeded, and 24 files had 26 names.

## Cause

The suspension was a boolean. The first command resumed the partitions while the second was switching them.

## Fix

The suspension has an owner. A later command takes it over; the controller refuses the switch and the resumption of any other, and
replicas refuse its lineage. The controller also records whether a switch has started, so a failed command cannot resume a mixture
of states.

## Failed attempts and alternatives

Refusing the second command needs proof that the first has ended, which would take a lease and delay the repetition after a crash.

## Test

`test_superseded_restore_fails_and_changes_nothing`.
