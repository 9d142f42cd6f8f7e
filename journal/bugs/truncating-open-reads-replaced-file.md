# A descriptor with `O_TRUNC` read the contents of a replaced file

**Found by** a model testing the mount, once. Beside three processes that replace the file without a pause, 12% to 35% of the opens showed it, in every kind of tree.

**How it showed.** `read` after an open with `O_RDWR | O_TRUNC` returned what another process had written to its temporary file and renamed.

**Cause.** If the file is replaced during both of the kernel's attempts, the truncation counts as made just before the second replacement. The replaced file keeps its contents for its readers, and the new descriptor was one of them.

**Fix.** Reads and copies through that descriptor find the end of the file. Its writes already gave `ESTALE`.

| Rejected | Reason |
|---|---|
| `ESTALE` from the open | No serial order explains it, and programs would fail at a call that succeeds today |
| Size 0 for the kernel's inode | Its other descriptors have read the contents after the deletion |

**Still open.** `fstat` and mappings belong to the kernel's inode, so they show the replaced file.

**Tests.** `test_truncating_open_reads_nothing_during_replacements`. `test_truncating_open_has_size_0_during_replacements` is expected to fail.

**Cost.** None is known; it was not measured.
