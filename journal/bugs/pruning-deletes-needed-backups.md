# `prune-backups` deleted files that a restore needs

Found by a model testing the operator's tools.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The base of a running incremental backup, which then succeeded | The new file names its base only once its header is flushed | The backup holds a shared `flock` on the base, and the pruning an exclusive one on each file, from before its scan. The backup also checks at its end that the base exists | `test_incremental_backup_succeeds_only_with_its_base` |
| A retained backup of another cluster in the same directory | Its id was looked up in this cluster's retention | Files of other clusters are kept | `test_retained_backup_of_another_cluster_is_kept` |

A lock on the directory would be simpler, but would deadlock a script that runs under `flock DIRECTORY`.
On NFS, the exclusive lock of a read-only descriptor is refused, so only the final check applies there.

**Cost.** One `flock` per backup file.
