# `node --check` skipped the directories of a running node

Found by a model that tested the latest fixes.

**How it showed.** Beside the running node, the check accepted a wrong `cluster_name` and a disk of another node. It also accepted a directory that was listed again through a symlink. The restart refused them.

**Cause.** The [check](node-check.md) skipped every directory whose lock was held, even by the check itself.

**Fix.** The check reads the identities without taking the locks, and compares the device and inode numbers of the directories.

**Test.** `tests/cluster/test_running_node_check.py`.
