# `tail -F` stays with the old contents of a recreated file (not fixed)

**Found by** a model that tested applications.

**How it shows.** A job calls the library's `recreate` on its log. `tail -F` on a mount prints none of the new lines.

**Cause.** Both generations have one `st_ino`, so comparing `fstat` with `stat` shows no replacement.

**What failed.** A prototype mixed the generation into `st_ino`. The number changed, but no longer equalled `d_ino`, because listings carry no generation, and `quorumfs get` no longer refused to copy the file onto itself.
By reading, lock fencing would also miss inherited descriptors, which it matches in `/proc` by that number.

**Not tried.** The same with a generation in every directory entry, and with those comparisons changed.

**Test.** `test_recreated_file_has_another_inode_number` in `tests/cluster/test_file_watches.py` is expected to fail.
