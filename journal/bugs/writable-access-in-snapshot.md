# `access(W_OK)` succeeds in a snapshot

**Not fixed.** Found by a model testing snapshots.

**Cause.** With `default_permissions`, `fuse_permission` refreshes the attributes and calls `generic_permission`. It sends no ACCESS request, and a GETATTR does not carry the mask.

**Attempt.** Snapshot inodes got an attribute timeout of 0, and their GETATTR gave `EROFS` if the caller was in `access` with `W_OK`. That corrected the answer, and was discarded for two reasons:

- The search of each ancestor sends the same request. So `access(W_OK)` of a writable directory failed, if its path led through a symlink in a snapshot. That is a new wrong answer.
- `stat` of a cached file three directories deep took 267 us instead of 1.5 us, in one run on a loaded host.

| Other option | By reading |
|---|---|
| Clear the write bits | Root still succeeds, and `cp -p` from a snapshot would restore wrong modes |
| Mount without `default_permissions` | That applies to all inodes. The mount would have to check every call itself, without the caller's groups and capabilities |

**Cost.** None, because nothing was kept.

**Test.** `test_access_denies_writes_in_a_snapshot` is expected to fail.
