# A `put` with an unknown outcome can have replaced the old file

Found by a model testing the clients.

## How it showed

The partition lost its majority during the final rename. `put` exited with `outcome_unknown`, and the complete new file replaced the old one when the voters returned.

## Cause

The rename was in the leader's log. No client can learn or cancel its result while the partition has no majority.

## Fix

Open. `put` now looks the name up after an unknown rename, and succeeds if it was applied; that covers outages of up to 20 s. Otherwise its error says that the complete copy may have replaced the old file.

No `put` that ends in bounded time can do better. A client whose request was lost and one whose reply was lost have seen the same messages, so they give the same answer, but only
one has replaced the file. An expiry time in the request does not separate them, and a confirming or undoing request has the same two cases.
Waiting for the partition, as `-o hard` does, would give a definite answer, but `put` would then hang for as long as the outage lasts.

## Test

`test_put_that_fails_in_an_outage_keeps_the_old_file` in `tests/cluster/test_file_command_safety.py` is expected to fail.
