# A mirror forgot the stale files below a directory that failed

Found by a model testing the operator's tools, with an outage of 12 s during a comparison. Later runs exited with 0, and the target kept an old file of equal size and mtime.

The comparison kept only the stale inodes that it had visited and failed to correct. Those below a failed directory are never visited.
After such a failure, it now keeps every stale inode that it has not corrected, and every one with several links.

Keeping all of them would copy the same files in every run while one directory keeps failing.
The test is `test_run_after_the_failure_of_a_directory_has_the_replaced_file`, which fails a directory without an outage.

**Cost.** After the failure of a directory, the next run can copy some files again.
