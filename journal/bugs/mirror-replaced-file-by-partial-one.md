# A failed mirror run left an unfinished file in place of its predecessor

**Found by** a model testing the operator's tools.

**Symptom.** One run copied `frame` and the unfinished `frame.tmp`. The source finished that and renamed it over `frame`. The next run failed to update it, and the target had only the unfinished version.
A replaced symlink was removed before its successor existed, too.

**Cause.** A deleted inode was spared only if it was a regular file, and its successor a new regular file.

**Fix.** Any inode but a directory is spared for any such successor. If the successor is a moved file, the old one is staged, and returns to its path unless the update succeeds.
A resumed run that finds it no longer staged copies the successor in full, because size and mtime may not tell which of the two has the path.

**Rejected.** Treating the moved file as a new one is simpler, but copies a rotated log again, and deletes its last readable version if the source has lost the appended bytes.
Returning the old file has that loss too. So a successor that the source cannot read is renamed to `.quorumfs-mirror/retained-*`, until a run succeeds.

**Cost.** The old file and its updated successor must both fit. Each such replacement takes one more rename.

**Tests.** `test_file_stays_until_the_moved_file_that_replaces_it_is_updated`, `test_target_keeps_both_files_while_the_source_cannot_read_the_moved_one`, `test_symlink_stays_if_its_replacement_does_not_fit`.
`test_moved_file_that_replaces_another_is_updated_in_place` guards against the rejected design.
