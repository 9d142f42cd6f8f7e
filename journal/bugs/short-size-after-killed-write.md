# An applied write of a killed process left a short size in its own mount's kernel

**Found by** a model that killed jobs under load.

**How it showed.** `pread` returned the appended bytes, but `copy_file_range` on an open descriptor of the same mount ended before them.

**Cause.** Only a successful reply raises the kernel's size, and the leader does not notify the client that made a change.

**Fix.** A write, copy, `fallocate` or truncation that is cancelled or has an unknown outcome starts an update of the kernel. Its query waits for the settlement.
So does the close of a descriptor with an unfinished split write; that case was found by reading, and has no test.

**Cost.** One query after each such call, if the file is open for reading.

**Test.** `test_kernel_size_includes_an_applied_append_of_the_same_mount` in `tests/cluster/mount/test_missed_size_updates.py`.
