# `tail -F` stays with the old contents of a recreated file (not fixed)

**Found by** a model that tested applications.

**How it shows.** A job calls the library's `recreate` on its log. `tail -F` on a mount prints none of the new lines.

**Cause.** Both generations have one `st_ino`, so comparing `fstat` with `stat` shows no replacement.

**Not tried.** Mixing the generation into `st_ino`. Listings carry no generation, and the mount matches descriptors in `/proc` by that number.

**Test.** `test_recreated_file_has_another_inode_number` in `tests/cluster/test_file_watches.py` is expected to fail.
