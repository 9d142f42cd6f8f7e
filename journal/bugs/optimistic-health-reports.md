# `status` and the dashboard were better than the truth

## Symptom

Found by a model testing the dashboard. A cluster with 582 KiB of 2.65 GiB writable was "healthy". One that refused all writes was
only "degraded". A slow node turned 20 writes/s into "0/s from 0 clients". Short-lived clients counted 20% too high, and nodes
that stopped during a survey were called slow.

## Cause

Only full nodes were a problem, and the verdict had two values. Client reports that missed a timeout of 500 ms were dropped
without a mark. A report of 5 s was listed for 6 s. A survey kept a node's first answer after a later refusal.

## Fix

Less than 15% of writable space is a problem, as for the alert. The report has `is_writable`, which both verdicts show. Rates are
marked as lower bounds while a node is silent. An exiting client's report is listed for 5 s, and a refusal clears the earlier
answer; the latter has no test.

Late backfill that delays or refuses writers is a problem too. A dashboard's sample has the time of its start, because a pause
during the sample gave old figures a new time. After a pause, the page still shows the last sample, with that time, until the next
one is complete or it is 20 s old.

## Failed attempts and alternatives

The first `is_writable` required space on 12 nodes. A model testing the fix found that placement needs 14, and that low metadata space
refuses writes too. The report now calls the functions that the clients and partitions use.

## Test

`test_status_reports_low_space_and_then_refused_writes`, `test_reports_name_unavailable_backup_data_and_refused_writes`,
`test_dashboard_marks_client_figures_as_partial_while_a_node_is_silent`, `ActivityTableTest`,
`test_disks_survive_checkpoints_on_full_file_systems`, `test_status_names_writers_that_late_backfill_refuses`,
`test_dashboard_dates_a_sample_by_its_start`.
