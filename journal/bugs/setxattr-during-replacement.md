# `setxattr` by path gave `ESTALE` while the file was being replaced

Found by a model that tested the latest fixes.

**How it showed.** About 1% of the calls failed beside six `put` loops, although the path always existed.

**Cause.** The file was replaced between the call's lookup and its change. After `ESTALE` the kernel repeats the lookup only once.

**Fix.** As for `chmod`, a change by path applies to the new generation of a recreated file. After a rename, an unconditional change counts as made just before it.

The result of `removexattr`, `XATTR_CREATE` and `XATTR_REPLACE` depends on the file. Evaluating it on the replaced one would let two creations succeed. So the mount reads the name from the caller's memory,
looks it up again, and changes the new file.

**What remains.** `ESTALE` if the new file has another mode or owner, which the kernel has not checked, and for a caller that the mount cannot inspect.

**Test.** `tests/cluster/test_replaced_file_attributes.py`.
