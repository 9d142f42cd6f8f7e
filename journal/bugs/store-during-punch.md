# A store during a hole punch is lost

**Not fixed.** Found by a model testing the mount's mappings.

**How it shows.** A program sees the zeros of a punch that has not returned, and stores to them. The store is lost, although `msync` succeeds.

**Cause.** `fuse_file_fallocate` calls `truncate_pagecache_range` after the reply, and blocks page faults only for DAX (`fs/fuse/file.c` of 637315cb400e).

**Failed attempt.** A prototype replied first, and held the page read until the punching thread slept on that page's lock. With a low-priority punching thread, 11 of 20 stores were lost, against 15 of 20.
The unlock wakes both threads, and the store can still come first.

| Other option | By reading |
|---|---|
| Hold the page read until the call has returned | The truncation waits for that page's lock |
| Fail the page read until then | `filemap_fault` gives `SIGBUS` after its synchronous repetition |
| Give the page read the bytes from before the punch | The mount cannot tell whether the truncation has passed that page, after which those bytes would stay |
| Reply with an error, which skips the truncation | The punch would be applied and reported as failed |

**Test.** `test_store_to_the_hole_of_an_unfinished_punch_is_stored` is expected to fail.
