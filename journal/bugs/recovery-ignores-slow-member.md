# `admin recover` skipped and erased the most complete member

## Symptom

Found by a model testing the operator's tools. With a network delay of 1.2 s on the only current member, the command succeeded, 5
acknowledged files were lost, and a deleted one returned.

## Cause

It took one survey with a timeout of 1 s, dropped the silent members without a message, and never asked dead ones.

## Fix

Silent members get 10 s more. The command names what it discards, and needs `--discard-unresponsive` for a member that may be
running. It chooses its source only after the members have stopped the old lineage. It counts the voters of one membership, and a
repeated command continues the promotions. Powered-off hosts cost up to 10 s per command, and need the flag until they are dead if
fewer than 5 members are left.

## Failed attempts and alternatives

The first version chose the slow member, which handed its leadership to the second voter. That election never ended at a round
trip of 1.2 s, and the repeated command refused because both voters answered. No data is lost in that state, so the repetition now
continues instead.

Requiring the flag for every recovery from fewer than 5 members was rejected: `--yes` already confirms that stopped members will
not return.

## Test

`test_recovery_continues_from_a_slow_member_that_is_most_complete`, `test_recovery_refuses_to_discard_a_paused_member`.
