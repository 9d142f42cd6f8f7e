# Prepared branches kept their locks after `admin recover`

## Symptom

Found by a model testing the link count repair, with renames running at the loss or when the survivors began to lag. `ls` and `fsck` failed with
`unavailable`. So did the repair's scan, and the removal of a returned name then deleted its file.

## Cause

A recovered coordinator can lose its record of a prepared branch, and a recovered participant can lose a branch's finish. The participant aborts such
a branch when the coordinator's next message raises the watermark. While jobs are stopped, there is no next message.

## Fix

Before the scan, the command reads each coordinator's next id and waits until all lower branches are complete. It then sends that id as the watermark to
every other partition, in a `FinishBranch` for branch 0. Ids only grow, so a late or repeated request aborts no active branch. Using all pairs covers both
directions and the partitions of earlier commands.

Cost: one log entry for each ordered pair of partitions. The step is skipped while any partition is read-only, and needs a repetition of the command then.

## Test

`test_recovery_releases_the_locks_of_interrupted_renames`. Whether a branch is prepared at a loss depends on timing, so it uses 32 renaming threads.
