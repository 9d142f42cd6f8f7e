# A rename between two links showed a false mtime of the directory

**Found by** a model testing mirrors, also in 0.6.0. It is still open, and no fix was built.

**Symptom.** The rename changes nothing, but its mount showed another mtime of the source directory for up to 2 s.

**Cause.** Not investigated. The mount may take the file's ctime in the response for the directory's new time.

**Test.** `test_rename_between_links_keeps_the_mtime_of_the_directory` is expected to fail.
