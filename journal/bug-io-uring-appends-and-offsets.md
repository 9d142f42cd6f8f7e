# RWF_APPEND and offset -1 of io_uring overwrote acknowledged records

**Found by** a model that tested the documented limits of the mount against the brief.

**How it showed.** With `RWF_APPEND` through io_uring, or through `pwritev2` on a mount in its own PID namespace, 10 of 20 records were lost. `RWF_NOAPPEND` appended in both, and with AIO.
Ten io_uring writes at offset -1 left only the last record.

**Cause.** `fuse_write_flags` passes on only the descriptor's flags. The mount read a call's flags from `/proc`, but not those of io_uring. `fuse_direct_IO` advances a copy of the offset and never
`ki_pos`, from which io_uring's `kiocb_done` sets the file offset. Kernels after 6.12 take that path for all AIO and io_uring calls; earlier ones need `O_DIRECT`. `FUSE_ASYNC_DIO` does not select it.

**Fix.** For a request from `io_uring_enter` or a worker, the mount finds the process's submission queues in `/proc/ID/maps`, and looks for an entry with the request's inode and bytes.
The kernel does not clear a consumed entry. [Finished entries can match too](bug-misattributed-asynchronous-writes.md). The entry's flags then apply.

A write at offset -1 that does not append is refused with `EOPNOTSUPP`, with all of its parts. Reads have the same fault and returned the same bytes for ever. A read is inspected when it repeats
the offset of the descriptor's last read, so the second one is refused.

An AIO append blocks its thread. So a request with `O_APPEND` whose thread sleeps interruptibly in a waiting call, such as `epoll_wait`, is an `RWF_NOAPPEND` overwrite.

**Options that were not built** for offset -1:

- Advance the offset through `pidfd_getfd` and `lseek`. `kiocb_done` writes the old value back after the reply.
- Keep the true offset in the mount. It sees no `lseek`, so a program that seeks back would write to the wrong place.

**Cost.** Each io_uring write reads the process's mappings and submission queues. Programs that use offset -1 must pass offsets or use `O_APPEND`.

**What remains.** Without inspection, a request with `RWF_APPEND` is identical to a plain `pwrite` at the size that the kernel last saw, so it can be neither corrected nor refused. That applies to a caller outside the mount's
PID namespace, an untraceable or 32-bit one, a ring in the program's own memory (`IORING_SETUP_NO_MMAP`), and an entry whose slot the program has reused before the request arrives.
An overwrite does not block its thread: with offset -1 and `O_DIRECT` it is missed once the thread has left `io_uring_enter`, and with `RWF_NOAPPEND` it appends if the thread keeps running.

**Tests.** The io_uring and `RWF_NOAPPEND` tests in `tests/cluster/test_asynchronous_io.py`. The original script for offset -1 expects the writes to succeed, so it now stops at the refusal.
