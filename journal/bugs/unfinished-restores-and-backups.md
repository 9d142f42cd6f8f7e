# A second restore released the first one's hold, and a failed sync left a false backup

Found by a model testing the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A snapshot could be deleted during its `snapshot restore` | Two runs to one path had the same holder, and the one that found the path taken released it | Each run's holder has a random prefix | `test_running_restore_holds_its_snapshot` |
| A complete backup file had no retention, and the error said "exists" | The directory's `fsync` failed after the rename, and the next attempt met the file | The rename is undone | `test_backup_whose_rename_is_not_durable_starts_again` |

Keeping the shared hold after "exists" would have let `--resume` overwrite a tree that another program had created.

**Cost.** None is known.
