# `cluster init` misread fields of the host list

Found by a model testing the administrative commands.

## Symptom

A repeated key dropped a disk or a role, and `rack=a,roles=metadata` became a rack of its own.

## Cause

A later value replaced an earlier one, and any label was accepted.

## Fix

Repeated keys are refused, and so are labels with `=`, `,`, quotes or no-break spaces.

## Tests

`test_ambiguous_field_is_refused`

## Cost

An existing list with such a label must be corrected.
