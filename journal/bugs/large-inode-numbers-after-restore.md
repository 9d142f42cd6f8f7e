# Inode numbers exceed 32 bits after a restore

## Symptom

Found by a model testing release 0.3.0. `stat` of a new file gives `EOVERFLOW` in 32-bit programs without large file support.

## Cause

A restore or recovery cannot know which inodes the discarded state had, so it skips 2^24 per epoch, and an inode number is its
counter times 4,096.

## Fix

None was built. Any partition passes 32 bits after 2^20 creations, so each option only postpones the error.

| Option | Verdict |
|---|---|
| A smaller step per epoch | Unsafe. One busy epoch can use all 2^20 counters, and a reused inode lets an old handle write to a new file |
| The counter of the surviving replicas | Unsafe. The lost members may have had a higher one |
| Folding `st_ino` to 32 bits | Two files can get one number, which `cp` and `tar` take for hard links |
| Ranges that the controller reserves | Creations would depend on the controller, whose own recovery can forget a range |

## Test

`test_inode_numbers_of_a_small_cluster_fit_32_bits_after_a_restore` is expected to fail.
