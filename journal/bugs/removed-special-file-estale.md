# A removed FIFO, directory or symlink gave `ESTALE`

**Found by** a model testing the clients.

**How it showed.** `cat` failed on an open FIFO after `rm`, and `..` failed in a removed working directory. On a mount in its own PID namespace, `lstat` of a symlink that was being replaced failed in 3 to 7% of calls.

**Cause.** Partitions retain only regular files, and the mount passed `file_gone` on. The kernel never reports the open of a FIFO or a working directory, so they cannot be claimed.

**Fix.** The GETATTR gets the last known attributes, with a link count of 0. It costs nothing.

**Tests.** `test_removed_fifo_and_directory_stay_usable` and `test_lstat_of_a_replaced_symlink_succeeds_in_a_pid_namespace` in `tests/cluster/test_mount_results.py`.
