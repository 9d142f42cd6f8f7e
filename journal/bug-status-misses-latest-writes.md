# `status` showed 14 shards for a write that had 12

## Symptom

Found by a model that read the project's own records. It lasted until the segment's next check, up to 15 s.

## Cause

A report used the last check of each segment.

## Fix

`status` has the leaders check their unsealed segments first. Those that are not finished after 1.5 s are a problem. The dashboard
and the metrics keep the delay, because they poll. Changed bytes and deleted files of sealed segments still need a read: no report
can know of them without one.

An older observation, debt and 10 shards just after `backfill wait`, did not reproduce.

## Tests

`test_status_counts_the_missed_shards_of_the_latest_write`, `test_status_shows_all_shards_after_a_wait_for_returned_nodes`.
