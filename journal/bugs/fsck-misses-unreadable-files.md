# `fsck` reported no problem for unreadable files during a cleanup

## Symptom

Found by a model testing the operator's tools. With 10 unreadable frames, `fsck` exited with 0 while another job deleted scratch
files of the same segment.

## Cause

A problem is reported only if three passes find it, and its identity contained the first unreadable offset, which each deletion
changed.

## Fix

The identity is the segment, and the problem persists while the intersection of the passes' ranges is not empty. Reading the
command for similar omissions gave three more: it now also probes the segments that only a retained backup refers to, reports a
write lease that cannot be settled, and scans inodes above a partition's id counter.

## Test

`test_fsck_lists_unreadable_files_during_a_cleanup`, `test_reports_name_unavailable_backup_data_and_refused_writes`,
`test_blocked_file_is_reported_listed_and_deleted`, `ConsistencyCheckTest.InodeFarAboveTheIdCounterIsFound`.
