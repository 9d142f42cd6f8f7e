# A killed holder kept its lock, or released its successor's

**Found by** a model testing the mount.

**How it showed.** With `-o hard,writeback`, a lock holder with a buffered write was killed in an outage. If it stayed a zombie for a few seconds, the mount renewed its `flock` for good.
If its supervisor forked a successor that took the same `fcntl` lock, another mount got that lock too.

**Cause.** RELEASE carried the dead thread's id, so the mount cancelled it before the unlock. A killed caller's FLUSH is answered early while its handler waits for the buffered writes.
A lock owner's id is derived from the address of `files_struct` or `struct file`, which the successor reused, and its lock request overtook the delayed unlock.

**Fix.** A RELEASE [belongs to no caller](dropped-page-writes.md). FLUSH and RELEASE register their owners in `PendingUnlocks` before they first wait, and a lock request of such an owner waits for them.

**Cost.** A lock request waits for a close of the same file by another thread of its process.

**Tests.** `tests/cluster/test_lock_release.py`.
