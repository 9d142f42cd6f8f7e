# A rename between two links showed a false mtime of the directory

**Found by** a model testing mirrors, also in 0.6.0.

**Symptom.** The rename changes nothing, but its mount showed another mtime of the source directory for up to 2 s.

**Cause.** After a rename, the client stores the file's ctime from the response as the cached time of both directories. The response does not say that nothing was moved.

**Fix.** The client drops those cached attributes instead, if the file has several links or both names are equal.

**Cost.** After the rename of a file with several links, the next use of each directory takes a query.

**Test.** `test_rename_between_links_keeps_the_mtime_of_the_directory`.
