# No mirror run replaced an entry whose inode the target had lost

**Found by** a model testing the operator's tools.

**Symptom.** After a lossy `admin recover` of the target's cluster, each run failed with `corruption`, also with `--copy-all`.

**Cause.** The comparison removed a dangling entry only if the source lacked its name.

**Fix.** It removes the entry, and copies the source's.

**Cost.** None.

**Test.** `test_run_replaces_the_entries_whose_inodes_the_target_has_lost`.
