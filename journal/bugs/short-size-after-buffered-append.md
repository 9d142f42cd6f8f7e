# After a buffered append, copies omitted acknowledged bytes

**Found by** a model that tried the project's own suspicions on a real cluster.

**How it showed.** Another client's append preceded a buffered one. After `fsync`, `copy_file_range` ended at 500 of 600 bytes.

**Cause.** Only unbuffered appends compared their committed offset with the kernel's. Buffered ones relied on the leader, which reports a mount's own append only for 15 s after it has reported another client's change.

**Fix.** Each commit of a buffer passes its result to the node. A size beyond the kernel's starts an update, and `fsync` and `close` wait up to 1 s for it.
The buffer itself does not wait, because the update can wait for a page write, which waits for the buffer.

**Cost.** One query after such an append.

**Test.** `test_size_includes_a_buffered_append_that_follows_an_unseen_one` in `tests/cluster/mount/test_buffered_sizes.py`.
