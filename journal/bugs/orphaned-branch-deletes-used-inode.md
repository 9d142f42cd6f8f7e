# The abort of an orphaned branch deleted a directory that was in use

## Symptom

Found by a model testing the repair after a recovery. Files were written between a recovery and its deferred repair. 15 of 469 and 20 of 470 lost their paths, and their
directories became dangling entries.

## Cause

The recovered replica had prepared the `mkdir`, and lost its commit. A new inode holds no lock, so the directory was usable. The coordinator's watermark then aborted the branch,
which deleted the inode.

## Fix

An orphaned branch keeps its new inode. Cost: if the creation never committed, an empty file or directory appears in `/lost+found.ID`.

## Test

`RepairTest.OrphanedBranchKeepsItsNewInodeAfterARecovery`.
