# A listing brought back a file that the same mount had deleted

**Found by** a model testing the mount.

**How it showed.** With `attribute_timeout_ms` and a small `getdents` buffer, a deleted file existed again, `cp` made a truncated copy, and a replaced file read its old bytes.

**Cause.** A page of entries is fetched once and passed on over several requests, with attributes from before the mount's own changes.

**Fix.** A page's attributes are used only if the mount has finished no mutation, and closed no writable file, since the fetch started. Using them only in the request that fetched them would
disable readdirplus for most entries on kernels that request one page at a time.

**Cost.** A listing that overlaps any such change on the mount is followed by one lookup per `stat`.

**Test.** `test_listing_in_progress_does_not_undo_a_change` in `tests/cluster/test_mount_results.py`.
