# An open during the mount's own append left a short size

**Found by** a model that tested applications.

**How it showed.** Two mounts appended to a log. One opened it for reading during its own append, and 15 of 40 later copies missed the other's bytes.

**Cause.** The kernel computes the end of an append from its old size. The leader reports a mount's own append only after it has reported another client's change, and that change preceded the watch.

**Fix.** If an append to a watched file is committed beyond the kernel's offset, the mount updates the kernel before it replies. It waits until 1 s after the write's start at most.
Reporting all appends after a registration would have denied write leases to those files.

**Cost.** One attribute request, unless an update already includes the append.

**What remains,** by reading: a buffered append, or an append after an unseen truncation, that overlaps the registration.

**Test.** `test_size_is_current_after_an_open_during_an_append` in `tests/cluster/test_file_watches.py`.
