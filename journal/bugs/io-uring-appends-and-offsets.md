# RWF_APPEND and offset -1 of io_uring overwrote acknowledged records

**Found by** a model that tested the documented limits of the mount against the brief.

**How it showed.** With `RWF_APPEND` through io_uring, or through `pwritev2` on a mount in its own PID namespace, 10 of 20 records were lost. `RWF_NOAPPEND` appended in both, and with AIO.
Ten io_uring writes at offset -1 left only the last record.

**Cause.** `fuse_write_flags` passes on only the descriptor's flags. The mount read a call's flags from `/proc`, but not those of io_uring. `fuse_direct_IO` advances a copy of the offset and never
`ki_pos`, from which io_uring's `kiocb_done` sets the file offset. Kernels after 6.12 take that path for all AIO and io_uring calls; earlier ones need `O_DIRECT`. `FUSE_ASYNC_DIO` does not select it.

**Fix.** For a request from `io_uring_enter` or a worker, the mount finds the process's submission queues in `/proc/ID/maps`, and looks for an entry with the request's inode and bytes.
The kernel does not clear a consumed entry. [Finished entries can match too](misattributed-asynchronous-writes.md). The entry's flags then apply.

A write at offset -1 that does not append is refused with `EOPNOTSUPP`, with all of its parts. Reads have the same fault and returned the same bytes for ever. A read is inspected when it repeats
the offset of the descriptor's last read, so the second one is refused.

**Options that were not built** for offset -1:

- Advance the offset through `pidfd_getfd` and `lseek`. `kiocb_done` writes the old value back after the reply.
- Keep the true offset in the mount. It sees no `lseek`, so a program that seeks back would write to the wrong place.

**Cost.** Each io_uring write reads the process's mappings and submission queues. Programs that use offset -1 must pass offsets or use `O_APPEND`.

## Callers and entries that cannot be read

| Case | Result |
|---|---|
| 32-bit x86 programs | Fixed. Their call numbers were read as 64-bit ones. The first word of `/proc/ID/auxv` tells them apart |
| An `O_DIRECT` write whose thread has left `io_uring_enter` | Fixed. The rings are read whenever the thread's current call does not own the request |
| `RWF_NOAPPEND` of AIO whose thread keeps running | Fixed. It is not at a [possible size](misattributed-asynchronous-writes.md) |
| `RWF_APPEND` in a reused slot, or with `IORING_SETUP_NO_MMAP` | Right at the true end of the file, and otherwise refused. A ring's `fdinfo` lists only entries that are not consumed |
| `RWF_NOAPPEND` without inspection | Refused, unless it is at the kernel's size. It is not written, because a gap in the mount's record of sizes would then make a plain append overwrite |
| Concurrent `RWF_APPEND` without inspection; offset -1 without inspection or a readable entry; `RWF_NOAPPEND` at the kernel's size in those cases | Not fixed |

For the last row, `fs/fuse/file.c` of 6.12.124 and of mainline 637315cb400e was read again. On the direct path, `IOCB_APPEND` has two effects. `fuse_dio_lock` takes the lock exclusively, as for any extending write,
and `generic_write_checks` sets the offset to `i_size`. `fuse_send_write` then fills the request from that offset and the descriptor. So the append and a `pwrite` at that size cause the same requests, locks and later state.

| Idea | Why it fails |
|---|---|
| Update the size and make the kernel repeat the call | A reply cannot carry `ERESTARTSYS`. `EINTR` or a count of 0 reaches the program, also from a plain `write` |
| Refuse every write at an outdated size | It refuses the plain writes of programs that fill one file from several machines |
| The cached write path, which can fetch the size first | It does so only with the writeback cache, which ignores the mount's sizes |
| Keep the kernel's size current | Built: the mount watches the files of such callers, so an append follows all acknowledged ones. It costs a read of `/proc` per write-only open. Two clients can still append at one size at the same time |

**Tests.** The io_uring and `RWF_NOAPPEND` tests in `tests/cluster/test_asynchronous_io.py`, and `test_32_bit_callers.py`. The original script for offset -1 expects the writes to succeed, so it now stops at the refusal.
`test_rwf_append_of_an_uninspectable_caller_keeps_concurrent_appends` and `test_io_uring_writes_at_the_file_offset_whose_entries_are_reused` are expected to fail.
