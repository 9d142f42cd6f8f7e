# The default write depended on lease recovery

Found by models testing metadata, storage and overload.

## How it showed

Eight scripts failed with the defaults and passed with `client.use_write_leases = false`. In six alternating overload runs without a failed node,
four had 179 to 943 unknown outcomes with leases, and none had any without.

## Cause

A leased append is acknowledged before its partition knows of it. Two consequences are inherent: a client that is cut off cannot refuse an append that recovery
may commit, and after a third loss recovery cannot tell an acknowledged append from one that never reached a quorum.

## Fix

Two-round writes are the default again. [The measurements](../experiments/earlier-one-host-figures.md#writes-of-050) compare all fixes up to `4dba02e` with 0.4.0: an append takes 2.27 times as long,
64 writers reach 0.61 times the rate and 512 reach 0.82 times. A buffered tree buffers only under a lease, so a frame in 8 KiB writes takes 19 times as long there.
An earlier run, at `12eb240`, gave 2.05, 0.60, 0.81 and 22.
Writes of 4 MiB became 1.3 times as fast; that was not isolated, and may come from committing the parts of a split write together.

## Test

`test_default_append_is_refused_while_no_node_runs` in `tests/cluster/test_leased_writes.py`. The client simulations and the short run of the history checker
now run both with and without leases, because they had covered leases only through the default.
