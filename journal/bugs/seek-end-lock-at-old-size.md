# Two mounts locked the end of one file

**Found by** a model testing the fixes of locks.

**How it showed.** Two mounts had a log open with `O_WRONLY`. After one had appended, both got an exclusive lock on the next record, relative to `SEEK_END`.

**Cause.** The kernel resolves `SEEK_END` from its own size, and only descriptors for reading have a watch.

**Fix.** For a descriptor without a watch, the mount reads the call's `struct flock`. With `SEEK_END`, it asks the partition for the size, and moves the range. That applies to locks and `F_GETLK`.
A first version also moved unlocks. A model testing it found that they then failed in an outage, and never released. They use the kernel's size, which the grant has refreshed, so a later change by another mount [shifts them](../../docs/known-issues.md#unlock-at-old-size).

**Rejected.** A watch for each writer would make every append to a shared log wait for all other mounts. A refusal of the old range would fail the usual idiom for appends.

**Cost.** Each such `fcntl` reads the caller's memory, and one with `SEEK_END` takes a query. The kernel still gives `EINVAL` if its old size makes the range negative.

**Tests.** `test_lock_of_a_write_only_descriptor_is_relative_to_the_current_size` and `test_unlock_relative_to_the_end_is_completed_after_an_outage`. The layouts of 32-bit programs have no test.
