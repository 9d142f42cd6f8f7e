# `..` of a moved directory was the old parent on a slow cluster

**Found by** reading, after `test_parent_in_a_hidden_mount_follows_a_move[covered]` had failed once on a loaded host. That output was not kept, so it is not proven that this was its cause.

**Cause.** `DirectoryRelocator` answered its caller after 2 s, whatever had taken that long. The limit exists because the caller can hold a lock that the move of the dentry needs. But it also counted the listings that find the
new path, the lookups along it, and pauses of the mount. A failure of the cluster gave the old parent too.

**Fix.** Only the time counts in which the mount's own thread is in the kernel without a request in progress. A failure of the cluster is returned as `EIO`.

**Test.** `test_parent_of_a_moved_directory_is_the_new_one_on_a_slow_network` read the old parent's symlink in both runs before the fix.

**The other suspect.** A caller that applies a lookup's reply over 80 ms late keeps the directory's attributes for 20 ms after the lease has ended. That is the known issue `directory-cache-after-pause`.
176 moves by a caller that was descheduled for 250 ms at a time did not show it.
