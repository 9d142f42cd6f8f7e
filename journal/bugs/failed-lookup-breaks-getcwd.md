# `getcwd` may fail after a lookup has failed in an outage (not reproduced)

**Found by** a model reading the kernel's source.

**How it would show.** A `stat` of the working directory by its full path gives `EIO`. `getcwd` then gives `ENOENT`, until that path is next looked up. On Linux 7.3, the only kernel that was run, `getcwd` kept working.

**Cause.** In 6.12.124, `fuse_dentry_revalidate` treats every error but `ENOMEM` and `EINTR` as an invalid entry. By the source, `d_invalidate` then also detaches the mounts below the directory.

**Why it stays.** Those two errors would replace the documented `EIO` in most calls by path, and programs repeat `EINTR` for ever. Confirming the old entry and failing the GETATTR that follows
would let `chmod`, `mkdir` and `O_PATH`, which send none, act on a name that may be gone. That trades an error for a wrong answer. Neither was built. A hard mount fails no lookup.

**Test.** `test_getcwd_works_after_a_failed_lookup` in `tests/cluster/test_kernel_cache_limits.py` is expected to fail on such kernels.
