# `setxattr` by path gave `ESTALE` while the file was being replaced

Found by a model that tested the latest fixes.

**How it showed.** About 1% of the calls failed beside six `put` loops, although the path always existed.

**Cause.** The file was replaced between the call's lookup and its change. After `ESTALE` the kernel repeats the lookup only once.

**Fix.** None yet.

**Test.** `tests/cluster/test_replaced_file_attributes.py`.
