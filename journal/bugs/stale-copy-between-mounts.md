# copy_file_range between two mounts copied overwritten bytes

**Found by** a model testing the clients.

**How it showed.** Two copies from one descriptor to a file of another mount gave the same bytes, although an acknowledged overwrite lay between them.

**Cause.** Between two mounts the kernel falls back to `splice`, which Linux 7.3 serves from the page cache. The mount refused to fill that cache for `sendfile` and `splice`, but not for this call.

**Fix.** It is refused in the same way, with `EINVAL`. **Cost.** A program must fall back to `read`, as `cp` does.

**Test.** `test_copy_file_range_between_two_mounts_is_current_or_refused` in `tests/cluster/test_system_calls.py`.
