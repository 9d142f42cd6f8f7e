# Calls that the kernel splits were torn, or failed after applying a part

**Found by** a model that tested the documented limits of the mount against the brief.

**How it showed.** Two mounts wrote at once: 9 of 16 overwrites of 4 MiB, 16 of 16 appends, and 16 of 16 `writev` appends of 300 buffers of 10 bytes matched no serial order.
An AIO or io_uring overwrite of 8 MiB gave `ENOSPC` with 5 to 6 MiB applied.

**Cause.** A request holds 256 pages by default, and each buffer of a vector takes at least one. Nothing in a request marks the first or last part of a call. The mount committed each
request, and on a slow link each MiB, by itself. For an asynchronous call, `fuse_get_res_by_io` reports any part's error instead of a short count.

**Fix.**

- *Synchronous calls.* The kernel waits for each reply before it sends the next part. So the first request reads the rest of the call from the caller's memory, up to 64 MiB, and commits
  it. The later requests of that call are answered without a write. The call must have the request's inode, offset and bytes, and it is cut where the kernel cuts it: at `RLIMIT_FSIZE`,
  `MAX_RW_COUNT` or an unreadable page.
- *Asynchronous calls.* The kernel queues all parts at once. The first waits until its thread sleeps and the queue is drained, and commits the adjacent requests of that thread together.
- `Client::write_file` takes a `part_length`. It stores each part under its own deadline and then commits all extents, so a large write still succeeds on a slow link.

The first version failed a slow write during `gc run`. Its segment had no committed extent, so it was reclaimed under shards in progress, and the client took their `aborted` for the failure of all 14 nodes.
That error now retires the segment, and the commit's `segment_closed` makes the write store its parts again, up to 3 times in all.

**Options that were not built.**

- Answer the first parts from memory and commit with the last. If that fails, the kernel returns a short count for bytes that were never stored.
- Hold a lock across the parts. A failure or a kill still leaves a part, and other clients wait for a stopped process.
- Clear `FUSE_ASYNC_DIO`, which would make every call synchronous. io_uring then [repeats a short read at the same offset](../decisions/mount-system-calls.md).

**Cost.** The data of a split call is copied twice, and the mount holds up to 64 MiB per call. On a buffered file, a call longer than the part length (1 MiB, or 4 MiB on a fast link) is not buffered.

**What remains.** A mount that cannot inspect the caller has only the requests, so it still commits a synchronous call in parts. So do kernels up to 6.12 for AIO and io_uring without `O_DIRECT`,
which they run synchronously. An asynchronous call is committed in more than one group if its thread sleeps between two parts, for a page fault or because 256 background requests are in progress.

32-bit x86 programs are now inspected. For the other callers, `fuse_direct_io` shows why no exact fix exists: a full request is the same whether or not its call continues, and the next one is built only after the reply.
That reply may end the call, so the part must be durable and visible by then. These ideas were examined and not built:

| Idea | Why not |
|---|---|
| Commit the earlier parts again with each next one | If they were separate calls, that undoes other clients' later writes. It does nothing for appends |
| Wait for the inode's lock to learn the end of the call | The answer comes after the reply |
| End the call with a short count | Programs that continue get the same result, and others lose data |
| Requests of 64 MiB | The only exact one. It needs Linux 6.13 and `fs.fuse.max_pages_limit` above 16,384, a machine-wide setting that could not be changed for a test |

**Tests.** `tests/cluster/test_large_writes.py` and `test_32_bit_callers.py`.
