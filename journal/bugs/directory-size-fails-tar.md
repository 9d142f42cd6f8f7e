# `tar` failed on a tree that its mount had just finished

**Found by** a model that tested applications.

**How it showed.** `tar -c` reported "file changed as we read it" for a directory, and exited with 1, in 16 of 20 rounds.

**Cause.** A directory's size was its entry count. The client's own creation updated the cached times but not that count, so the size changed up to 1 s later.

**Fix.** A mount reports 4,096 for every directory. Dropping the cached attributes would have cost a request per creation.

**Cost.** `ls -l` on a mount no longer shows entry counts.

**Test.** `test_directory_size_does_not_change_after_the_last_creation` in `tests/cluster/test_mount_results.py`.
