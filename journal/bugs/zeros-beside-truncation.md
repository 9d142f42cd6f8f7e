# `sendfile` and a small copy return zeros beside a truncation (open)

**Found by** a model testing the fix of [zeros for appends](sendfile-of-appended-page.md). 0.6.0 has it too.

**Symptom.** Another mount empties a log and appends to it, with 2 ms of network delay and no fault. 33 of 983 calls of `sendfile` returned zeros.
16 of 262 small unaligned calls of `copy_file_range` stored them in an `O_RDWR` target. `pread`, and a target with `O_WRONLY`, had none.

**Cause,** by reading. A page read after the truncation is short, while the kernel still has the old size. The kernel then splices that page's zeroed tail.

**Not fixed.** No fix was built. One to try: before such a short reply, give the kernel the smaller size, as `end_size_inflation_under_page_lock` does for an inflated one.

**Test.** `test_sendfile_returns_no_zeros_beside_the_truncations_of_another_mount` is expected to fail. The copy has no test of its own.
