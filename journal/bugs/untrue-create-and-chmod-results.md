# A creation gave `EIO` and was applied; a `chmod` succeeded and was not

**Found by** a model testing the mount, and one reproducing suspected faults.

**How it showed.** When all nodes were paused, 2 to 8 of about 40 files existed whose `open(O_CREAT | O_EXCL)` had given `EIO`. While a library client called `recreate`, 136 of 500 `chmod` calls had no effect.

**Causes.** The kernel follows a CREATE with a GETATTR in the same call. The mount answered that from memory for only 10 ms, so a descheduled caller's went to the cluster, and its failure failed the open.
A change of a file that was gone counted as made just before its replacement. But a recreation keeps the mode, so the change should have survived.

**Fix.** The creator's first GETATTR is answered from memory, however late it is. Where it cannot be recognized (thread id 0, or `attribute_timeout_ms`), its failure is `ETIMEDOUT`.
A change by path applies to the inode's current generation. While the file is open on the mount, the caller's system call tells a change by path from one by descriptor; such calls used to get `ESTALE`.

**Cost.** In those two cases, an `fstat` of a new file can give `ETIMEDOUT` instead of `EIO` in an outage.

**Tests.** `test_creation_that_gives_eio_leaves_no_file` and `test_chmod_applies_while_another_client_recreates_the_file` in `tests/cluster/test_mount_results.py`.
