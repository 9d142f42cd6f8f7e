# A `put` with an unknown outcome can have replaced the old file

Found by a model testing the clients.

## How it showed

The partition lost its majority during the final rename. `put` exited with `outcome_unknown`, and the complete new file replaced the old one when the voters returned.

## Cause

The rename was in the leader's log. No client can learn or cancel its result while the partition has no majority.

## Fix

Open. `put` now looks the name up after an unknown rename, and succeeds if it was applied; that covers outages of up to 20 s. A definite answer in longer ones would need a wait without a limit.

## Test

`test_put_that_fails_in_an_outage_keeps_the_old_file` in `tests/cluster/test_file_command_safety.py` is expected to fail.
