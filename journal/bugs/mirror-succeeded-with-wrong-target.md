# A mirror succeeded although its target differed

Found by a model testing volumes and mirrors.

## Symptom

A paused run created deleted directories after its successor. An omitted device node was reported only once. A changed or lossily recovered target was never corrected.

## Cause

The creation of a directory did not verify the lock, and no run looked at an entry that its diff lacked.

## Fix

Creations and each single removal verify the lock. The [comparison](one-entry-stopped-a-mirror.md) corrects the rest. After a recovery of a target volume, a run asks each partition for the last snapshot, and copies every file if one lacks it. A run also deletes the snapshots that a paused predecessor has left.

## Tests

`CopyThatHasLostItsLockCreatesNoDirectory`, `test_paused_run_creates_no_directory_after_its_successor` (a race, which 0.6.0 can pass), `test_run_corrects_every_change_of_the_target`, `test_every_run_names_each_entry_that_the_target_lacks`, `test_successful_run_updates_a_recovered_target`

## Cost

Trees in a target volume are removed file by file, without batches. A request that a paused run has already authorized still applies, and the next run corrects it.
