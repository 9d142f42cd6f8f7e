# `access(W_OK)` succeeds in a snapshot

**Not fixed.** Found by a model testing snapshots.

**Cause.** With `default_permissions`, `fuse_permission` refreshes the attributes and calls `generic_permission`. It sends no ACCESS request, and a GETATTR does not carry the mask.

None of these options was built:

| Option | By reading |
|---|---|
| Clear the write bits | Root still succeeds, and `cp -p` from a snapshot would restore wrong modes |
| Mount without `default_permissions` | That applies to all inodes. The mount would have to check every call itself, without the caller's groups and capabilities |
| A timeout of 0, and fail the GETATTR if the caller is in `access` with `W_OK` | It would work for regular files, at one request and inspection per permission check. For a directory, the search of an ancestor sends the same request, so a missing name would give `EROFS` instead of `ENOENT` |

**Test.** `test_access_denies_writes_in_a_snapshot` is expected to fail.
