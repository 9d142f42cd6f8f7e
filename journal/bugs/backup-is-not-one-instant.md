# A backup had a frame's marker but not its contents

## Symptom

Found by a model testing the operator's tools. With write leases, 5 of 5 backups had markers of frames with 0 of 8,192 bytes.

## Cause

The backup ended the existing leases and then paused proposals. Leases that were granted in between acknowledged appends that the
snapshot lacked.

## Fix

The settlement stops grants for 10 s, during which appends take two rounds. That only makes success likely: a snapshot that
contains an active lease is rejected.

## Test

`test_backup_has_the_leased_appends_that_precede_a_marker`.
