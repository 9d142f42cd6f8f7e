# Two mounts locked the end of one file

**Found by** a model testing the fixes of locks.

**How it showed.** Two mounts had a log open with `O_WRONLY`. After one had appended, both got an exclusive lock on the next record, relative to `SEEK_END`.

**Cause.** The kernel resolves `SEEK_END` from its own size, and only descriptors for reading have a watch.

**Fix.** For a descriptor without a watch, the mount reads the call's `struct flock`. With `SEEK_END`, it asks the partition for the size, and moves the range. That applies to locks and `F_GETLK`.
A first version also moved unlocks. A model testing it found that they then failed in an outage, and never released. The second version left them at the kernel's size, which the grant has refreshed, so any later change by another mount shifted them.
An unlock now waits 1 s for the query, and uses the kernel's size only if that fails.

**Still open.** Such an unlock [is shifted](../../docs/known-issues.md#unlock-at-old-size). A longer wait would add to the unlock's own 10 s. An exact unlock in an outage needs the partition to resolve `SEEK_END`, and the client's table of its locks to wait for that result. That was not built.

**Rejected.** A watch for each writer would make every append to a shared log wait for all other mounts. A refusal of the old range would fail the usual idiom for appends.

**Cost.** Each such `fcntl` reads the caller's memory, and one with `SEEK_END` takes a query. In an outage, that delays an unlock by 1 s. The kernel still gives `EINVAL` if its old size makes the range negative.

**Tests.** `test_lock_of_a_write_only_descriptor_is_relative_to_the_current_size`, `test_unlock_of_a_write_only_descriptor_is_relative_to_the_current_size` and `test_unlock_relative_to_the_end_is_completed_after_an_outage`.
`test_unlock_during_an_outage_is_relative_to_the_current_size` is expected to fail. The layouts of 32-bit programs have no test.
