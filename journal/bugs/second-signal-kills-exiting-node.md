# A second signal killed a node that was exiting

Found by a model that ran the recovery tests on a busy machine.

## How it showed

A node that got `SIGTERM` and then `SIGINT`, as from `cluster down`, once exited with a status other than 0. That run did not record the status. With a signal every 0.2 ms, 19 of 20 nodes were killed by `SIGINT`. No data was affected.

## Cause

The event loop's destructor restored the default actions, and the process needs some milliseconds more to exit.

## Fix

The handlers stay installed. Their descriptor is never closed. It has no cost.

## Test

`tests/cluster/test_node_signals.py`.
