# `status` was healthy before a voter replacement had ended

Found by a full run of the tests on a loaded machine.

## How it showed

After `status` had become healthy, the loss of 4 voters left a partition without a leader.

## Cause

By the logs, the new voter was promoted, and the dead one not yet removed. `status` counted 9 healthy voters, but the majority of 10 is 6.

## Fix

`healthy_voter_count` omits the tenth voter.

## Test

`test_backup_is_restored_after_every_metadata_node_is_lost` showed it once in five runs.
`test_tenth_voter_does_not_count_as_redundancy` slows the commits and kills the controller after the promotion. It fails on release 0.4.0.
