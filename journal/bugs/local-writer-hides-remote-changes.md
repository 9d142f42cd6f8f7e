# A local writer hid other mounts' appends and mode changes

**Found by** two models, one testing the mount and one running real programs on it.

**How it showed.** While a process kept writing a file, its mount ignored changes made elsewhere. With `-o writeback`, `cp` missed an acknowledged append in 59 of 60 rounds,
another user opened the file after `chmod 600` in 60 of 60, and `msync` lost 20 of 20 stores to appended bytes. New mappings gave `SIGBUS`.

**Cause.** That of [the stale `SEEK_END`](stale-kernel-size.md). Each completed write raises `attr_version`, so the kernel discarded every reply that overlapped one. No scheduling delay was needed.

**Fix and cost.** The same refresh. The GETATTR of the permission check returns only once the kernel has the new mode, owner and size.

**Rejected.** A second permission check in OPEN. The request lacks the caller's supplementary groups and capabilities, and `/proc` does not have them for every caller.

**Tests.** The three tests that use `written_path` in `tests/cluster/test_kernel_attributes.py`.
