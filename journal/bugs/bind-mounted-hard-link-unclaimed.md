# A bind-mounted file with a second name was not retained

**Found by** a model testing the suspects of a design review.

**How it showed.** The other hard link was looked up just after the bind mount. After both names were deleted, reads of the bind mount gave `ESTALE`.

**Cause.** The mount table has a path, and a node records only its last entry, so the monitor found no file to claim.

**Fix.** The monitor remembers replaced entries for 30 to 60 s. Resolving the path in the cluster was rejected: it fails if the names are deleted before the next poll.

**Cost.** About 40 bytes for each such entry.

**Test.** `test_bind_mounted_file_with_another_name_keeps_its_contents`.
