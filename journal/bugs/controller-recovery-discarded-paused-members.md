# The controller's recovery discarded paused members

Found by a model testing the administrative commands.

## Symptom

`admin recover controller --yes` replaced a group whose five members were only paused.

## Cause

Only the recovery of a partition surveyed its members.

## Fix

Both use the same survey. A member counts as possibly running if its request times out, because the map's states are old without a controller.

## Tests

`test_controller_recovery_refuses_to_discard_paused_members`

## Cost

Machines that are switched off need `--discard-unresponsive`.
