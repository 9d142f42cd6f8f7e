# A mirror deleted files that the source still had

**Found by** a model testing the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A full target lost a directory that the source had only renamed. With `--trust-target`, later runs succeeded without its files | To make space for its state, a run removed every path that a new snapshot lacked. Only that process then distrusted the target | It removes only the files that a diff shows as deleted and not replaced. The next diff lists those too |
| At a brief excess of its quota, a target lost 77 to 98 of 300 files | A copy that found no space deleted the old version and tried again at once, while the quota still refused | That retry is removed. The old version stays, and the run fails |
| After `rm -r shot; mv next shot` and a loss of the new data, the target had neither version | A replaced file was kept only within one directory inode | It is staged like a moved file, and returns to its path until its successor is complete |
| Deleting source files did not help a full target cluster | The target's own snapshot preserves them | The manual says to delete it. A run does not, because it may have the only copy |

**Rejected.** Removing nothing at all: a full target could never record a newer snapshot. A preallocated state does not help at a quota, which refuses every write.

**Cost.** A replaced file that fits only once needs the operator. So does a full target whose source files were truncated instead of deleted. A directory is not kept if a file replaces it.

**Tests.** `test_full_target_keeps_moved_and_replaced_files`, `test_file_stays_if_its_replacement_does_not_fit`, `test_target_keeps_its_files_while_the_source_cannot_read_their_successors`.
