# Inspecting a caller during its execve could deadlock the mount

**Found by** a model reading the mount's source. **Not reproduced:** only Linux 7.3 was available, where three variants did not hang.

**Cause.** In the sources of 6.1 and 6.12, `execve` holds `exec_update_lock` while it waits for the old address space's AIO, and while it closes descriptors, which sends FLUSH. Reading `/proc/ID/stat` or
`/proc/ID/syscall` takes that lock. The mount read both on its only request thread, so each would wait for the other.

**Fix.** Those files are read on other threads, and a read that blocks for 0.8 s makes the call unknown. The poll for signals reads `status`, which takes no such lock, and reads `stat` only for a thread without an address space.

Two related faults were found by reading, and fixed too. A read of the caller's memory can fault on a file of this mount, and that thread would have survived a kill of the mount; it now runs without `/dev/fuse`.
After `unshare --pid` without a new `/proc`, a thread id named another process there; the mount now inspects nothing in that case.

**Cost.** A hand-off to another thread and back per overwrite. A write at the end of the file blocks its thread, so it is inspected directly; the hand-offs of queued appends would add up outside their deadline.
The first version handed off every write. On a host with a load average of 60 to 80, three alternating runs gave medians of 1.9, 1.7 and 3.3 ms
for a write of 13 KB before, and 2.5, 1.9 and 3.6 ms after. Those runs are too noisy to size the cost.

**Tests.** `test_execve_with_a_write_in_progress_does_not_block_the_mount` in `tests/cluster/test_asynchronous_io.py`, which passes without the fix on 7.3, and
`test_mount_can_be_killed_while_it_reads_a_buffer_that_maps_its_own_file` in `tests/cluster/test_large_writes.py`.
