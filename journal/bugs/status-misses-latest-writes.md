# `status` showed 14 shards for a write that had 12

## Symptom

Found by a model that read the project's own records. It lasted until the segment's next check, up to 15 s.

## Cause

A report used the last check of each segment.

## Fix

`status` has the leaders check their unsealed segments first. Those that are not finished after 1.5 s are a problem. The dashboard
and the metrics count an unsealed segment as at most 12 shards, less the nodes that have failed since its check. Cost: an idle
cluster shows 12 until its last segments are sealed. A check at each of the dashboard's samples was rejected: it would probe every
open segment every 2 s, and not help the metrics.

Still open: no report can know of a fault before something detects it. The metrics learn of a failed node from the controller,
after 4 s. Changed bytes and deleted files of sealed segments need a read.

An older observation, debt and 10 shards just after `backfill wait`, did not reproduce.

## Tests

`test_status_counts_the_missed_shards_of_the_latest_write`, `test_status_shows_all_shards_after_a_wait_for_returned_nodes`,
`test_unsealed_segment_counts_as_twelve_shards`. `test_metrics_count_a_loss_before_its_detection` is expected to fail.
