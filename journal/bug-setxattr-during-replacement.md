# `setxattr` by path gave `ESTALE` while the file was being replaced

Found by a model that tested the latest fixes.

**How it showed.** About 1% of the calls failed beside six `put` loops, although the path always existed.

**Cause.** The file was replaced between the call's lookup and its change. After `ESTALE` the kernel repeats the lookup only once.

**Fix.** As for `chmod`, a change by path applies to the new generation of a recreated file. After a rename, an unconditional change counts as made just before it.

**What remains.** `removexattr`, `XATTR_CREATE` and `XATTR_REPLACE` can still give `ESTALE` after a rename, because their result depends on the replaced file. So can a caller that the mount cannot inspect.

**Test.** `tests/cluster/test_replaced_file_attributes.py`.
