# One voter acknowledged writes after a restore or recovery

## Symptom

Found by a model testing the operator's tools. After the procedure for the loss of all metadata nodes, one further loss took an
acknowledged write.

## Cause

A new lineage starts with one voter, which is a quorum. The suspension could not be the gate, because it stops replica moves.

## Fix

A partition of a new lineage refuses proposals and runs no leader tasks until it has 5 voters. Both commands have down members
replaced and wait; the controller promotes members at once instead of one group per 2 s; `status` names the state. With fewer than
5 metadata nodes, the partition is read-only, and does not adopt moved fragments or recover write leases.

## Test

`DurabilityTest.RecoveredGroupIsReadOnlyUntilItHasFiveVoters`, `test_groups_recover_from_their_surviving_replicas`.
