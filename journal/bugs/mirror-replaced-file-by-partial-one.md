# A failed mirror run left an unfinished file in place of its predecessor

**Found by** a model testing the operator's tools.

**Symptom.** One run copied `frame` and the unfinished `frame.tmp`. The source finished that and renamed it over `frame`. The next run failed to update it, and the target had only the unfinished version.
A replaced symlink was removed before its successor existed, too.

**Cause.** A deleted inode was spared only if it was a regular file, and its successor a new regular file.

**Fix.** Any inode but a directory is spared for any such successor. If the successor is a moved file, the old one is staged, and returns to its path unless the update succeeds.
A resumed run that finds it no longer staged copies the successor in full, because size and mtime may not tell which of the two has the path.

**Rejected.** Treating the moved file as a new one is simpler, but copies a rotated log again, and deletes its last readable version if the source has lost the appended bytes.
Returning the old file has that loss too. So a successor that the source cannot read is renamed to `.quorumfs-mirror/retained-*`, until a run succeeds.

**Regressions.** A model testing the first version found two.

| Symptom | Fix |
|---|---|
| A successor whose update had failed in an earlier run was overwritten, because only a failed read of this run retained it | Every successor is retained, unless it lacked space or the target volume refuses updates |
| A log rotation that fitted only without the deleted file dropped the live file's copy, and each later run failed | The deleted file is removed if its space completes the update, or if it is not the larger one. The update is then repeated (`test_moved_file_gets_the_space_of_the_file_that_it_replaces`) |

**Cost.** Each such replacement takes one more rename. A retained file occupies space until a run succeeds.
A target without space for both files loses one of them, and can be left with a half-updated successor if the repeated update fails too.

**Tests.** `test_file_stays_until_the_moved_file_that_replaces_it_is_updated`, `test_target_keeps_both_files_while_the_source_cannot_read_the_moved_one`, `test_symlink_stays_if_its_replacement_does_not_fit`.
`test_moved_file_that_replaces_another_is_updated_in_place` guards against the rejected design.
