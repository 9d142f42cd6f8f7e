# Extended attribute calls by path gave `ESTALE` during recreations

Found by a model that tested the latest fixes.

**How it showed.** 64 to 78% of the `getxattr` and `setxattr` calls failed while a library client recreated the file in a loop.

**Cause.** An earlier fix made these requests carry the file's generation, also for calls by path. After `ESTALE` the kernel repeats the lookup only once.

**Fix.** If the caller's system call takes a path, the mount repeats the request for the inode's current generation. Calls by descriptor still give `ESTALE`.

**What remains.** A caller that the mount cannot inspect can still get `ESTALE`. The fix does not cover `quorumfs.buffered`.

**Test.** `test_calls_by_path_succeed_during_recreations` in `tests/cluster/test_replaced_file_attributes.py`.
