# Page writes landed after an open with O_TRUNC

**Found by** a model testing the mount.

**How it showed.** One thread started the writeback of a mapping, opened the file with `O_TRUNC` and wrote 3 bytes. 12 of 100 files then had 1 MiB of old bytes.

**Cause.** libfuse asks for `FUSE_ATOMIC_O_TRUNC` by default, so the mount truncated within OPEN. `fuse_open` takes the inode's lock and holds back page writes only with `writeback_cache`.

**Fix.** The mount clears the capability. The kernel then sends a SETATTR after the OPEN, under the inode's lock and `fuse_set_nowrite`, and crops the queued pages to the new size.
The rule that the repetition of a stale open succeeds has moved to SETATTR. A CREATE that finds a file which is open on this mount answers `ESTALE`, so that the kernel repeats it as an OPEN.

The report suggested waiting for the page writes that the mount has received. That was not built: it misses those in the kernel's background queue, and those that start during the truncation.

**Cost.** One more request between kernel and mount per truncating open. The open now waits for the file's appends in progress.

**Test.** `test_page_writes_are_not_applied_after_a_truncating_open` in `tests/cluster/test_page_writes.py`.
