# A rewritten file kept its inode number, and every seventh handle collided

Both were listed as known issues by the developers.

## The inode number

`st_ino` was the inode id, so `tail -F` stayed with the old generation of a frame, and `samefile` was true for two files with different contents.
Later generations now report their persistent node id. Three other places had to follow: the classification of writes by `/proc/PID/fdinfo`, the commands' check for the same file, and the mount's log.

| Option | Why not |
|---|---|
| Another number only for the *ended* generation | `tail -F` compares the name's number with the one that it recorded at its open |
| A hash of inode and generation | `fdinfo` must be mapped back to the inode |
| Leaving `d_ino` as the inode id | `find -inum` and `find -samefile` trust `d_ino` |
| Querying the generations only in write-once directories | Frames are moved to ordinary directories when they are delivered |

Costs: every listing reads the inodes of its regular files, with one more round trip per page if some are in other partitions. If such a partition is unavailable, the listing waits 1 s, and `d_ino` is that of generation 1.
A rewritten file's number exceeds 32 bits. The tests are in `test_inode_numbers.py`.

## The handle

A node id had 3 bits for the generation. `fuse_get_dentry` gives `ESTALE` without a request if it has an inode with the handle's id and another generation, so only ids that do not collide can help.
From generation 7 on, an inode id below 2^44 now gets 14 bits, in a range that temporary ids do not reach. Handles of such generations from 0.6.0 become stale once the kernel drops the inode.
The test is `test_handle_is_valid_beside_an_open_earlier_generation`.

## What remains

A restore or recovery advances the inode ids to the epoch times 2^36, which needs 53 bits after a year. Files that are created after it keep the modulus 7.
No 64-bit number can separate all generations of all such ids. The test is `GenerationsOfALongInodeIdHaveDistinctNumbers`.
