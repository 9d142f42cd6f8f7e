# An unnamed file gives `EXDEV` after the conversion of its directory

**Found by** a model testing volumes. It is still open, and no fix was built.

**Cause.** A conversion walks entries, and a file of `O_TMPFILE` has none. It stays in the old volume, and a link between volumes is refused.

**Why the link does not convert it.** The file's extents carry the snapshot stamps of its volume, and either volume can have snapshots by then. A conversion is refused in that state.
The inode also does not record the directory in which it was created, so the link could not tell this case from any other link between volumes.

**Test.** `test_unnamed_file_is_linked_after_the_conversion_of_its_directory` is expected to fail.
