# A failed AIO write truncated other clients' appends

**Found by** a model that tested the remainder which [the first fix](../decisions/mount-system-calls.md) had recorded.

**How it showed.** A file shrank from 10,100 to 100 bytes after a failed AIO append, if its thread had read `security.capability`, or if the mount ran in its own PID namespace.

**Cause.** The kernel's truncation after a failed write and `ftruncate` send identical requests. The mount took any earlier query of `security.capability` by the thread as proof of `ftruncate`.
Programs send that query too, it is not under a lock, and all threads outside the PID namespace have id 0.

**Fix.** For an open file, the mount answers the query of that attribute's length with 1. `notify_change` then removes the attribute, with the inode locked until the SETATTR is answered.
Only a truncation that directly follows such a removal is admitted. No program sees the length, because `cap_inode_getsecurity` goes on to read the value, and gets `ENODATA`.
If a kernel omitted the removal, `ftruncate` would fail with `EIO` and lose nothing.

Inspecting the caller of the SETATTR was not built: it does not work across PID namespaces.

**Cost.** Two more requests between kernel and mount per truncation or `chown` of an open file. `fallocate` and `copy_file_range` remove the attribute too and then send an empty SETATTR,
which is one more commit. The mount avoids that for callers that it can inspect.

**A program's own removal.** A thread with `CAP_SETFCAP` could remove the attribute itself, and its next AIO write from unmapped memory then truncated the file. A model found that by reading, and a test reproduced it.
Every caller is now inspectable, so the mount reads the system call of each removal, and ignores those of `removexattr`. That costs one read of `/proc` per truncation of an open file.

**Tests.** `test_failed_write_after_a_capability_query_truncates_nothing` and `test_failed_write_after_a_capability_removal_truncates_nothing` in `tests/cluster/mount/test_asynchronous_io.py`.
