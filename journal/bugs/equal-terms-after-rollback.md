# Intact replicas diverged from a rolled-back group without a report

## Symptom

Found by a model that checked the remaining limits of [an earlier fix](replaced-voters-elect-leader.md). Seven voters started
twice from the same disks, as after the revert of a snapshot, and two kept the changes of the first run. In 3 of 4 runs, `status`
then listed no problem, and `stat` of one path succeeded or failed depending on the replica that answered.

## Cause

Both cold starts reached the same term at the same index. Raft takes such entries for equal, so the intact replicas kept their own
and appended the leader's later ones. The limit had been thought to need a snapshot transfer.

## Fix

A recovery poll fences a random one of the next 65,536 terms instead of the first. Rolled-back voters cannot form a quorum without
a poll, so the two histories almost surely get different terms. Fencing a higher term only refuses more votes, and several polls
already did that; `restart_rule.pml` keeps the lowest.

Cost: terms are larger, and a poll that overlaps an election can cause another one. If the lost history has the higher term, an
intact replica can win the next election. The majority then stops instead, as in 4 of 8 runs.

A random identifier per term would leave the terms as they are, but needs new fields in logs, snapshots and messages.

Still open: a majority that resumes from old snapshots of its memory polls nobody and continues its term. Only a hash of the log
would show that. A loss is also missed if it is more than 256 terms old.

## Tests

`RestartTest.TwoStartsFromTheSameStateFenceDifferentTerms`. Without the fix,
`test_status_reports_changes_lost_between_two_starts_from_the_same_disks` failed in 2 of 11 runs.
`ConflictTest.OtherEntryOfTheSameTermStopsReplica` and `SnapshotAfterMoreThan256TermsStopsReplica` are expected to fail. The other tests of `RestartTest` now use the fenced term
instead of its former value.
