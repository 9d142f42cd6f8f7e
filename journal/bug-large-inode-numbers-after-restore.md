# Inode numbers exceed 32 bits after a restore

## Symptom

Found by a model testing release 0.3.0. `stat` of a new file gives `EOVERFLOW` in 32-bit programs without large file support.

## Cause

A restore or recovery cannot know which inodes the discarded state had, so it skips 2^24 per epoch, and an inode number is its
counter times 4,096.

## Fix

None was attempted. A smaller step would need the controller to reserve inode ranges. It would only postpone the error, because
any partition passes 32 bits after 2^20 creations.

## Test

`test_inode_numbers_of_a_small_cluster_fit_32_bits_after_a_restore` is expected to fail.
