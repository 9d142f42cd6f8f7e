# io_uring calls at the file offset overwrote and repeated data, and a vector tore

**Found by** models testing the mount. [Earlier fixes](io-uring-vectors-and-first-reads.md) refused every such call that they could recognize.

**How it showed.** A write at offset -1 whose entry was replaced by a matching one was overwritten by the next. A read whose entry was reused left the offset unchanged. Up to Linux 6.12, a vector with a reused entry could tear.

**Cause.** With `FUSE_ASYNC_DIO`, `fuse_direct_IO` does not advance `ki_pos`, and a request does not name its entry.

**Fix.** From Linux 7.3, the mount clears that flag, so every AIO and io_uring call waits for its requests, and offset -1 works. Measured with a file system of 15 lines on 7.3.0:

| | With the flag | Without |
|---|---|---|
| File offset after four calls of 2 bytes at -1 | 0 | 8 |
| io_uring read of 4 MiB from 3 MiB | 3 MiB | 3 MiB |
| Requests of a read of 4,096 bytes that returns 100, below the kernel's size | 1 | 2 |

A split write then arrives part by part, like a synchronous one. The mount reads the rest from its control block or entry, and commits all of it with the first request. If that entry is unreadable or ambiguous, it refuses the write.
The same code serves calls without `O_DIRECT` up to 6.12, which ends the torn vector there.

Two faults of the plain change were found before it landed:

- Any request of 256 bytes can be the first part of a vector, and a busy ring has usually reused the entry by the time a worker runs. Refusing those would fail ordinary programs.
  `fuse_direct_write_iter` adds the whole call to the thread's `write_bytes` first, so a request that equals the growth of that counter is complete.
- io_uring continues a short read, as the table's last row shows, and would join two versions of the file. The mount fails that second request with `EINTR`, and the call returns the short count.

**A wrong first version.** It read ahead from any entry that matched the first request. A model testing it showed that a later entry with the same first MiB stored its frame in place of another, and that a finished one of another ring stored 4 MiB for a write of 2.
Finished entries of other lengths also caused refusals. 
**A wrong second version.** It still read ahead for a worker if an entry had the length that the worker's counter showed. Another model found that a write to a local disk adds to that counter, so a finished entry stored 4 MiB for a write of 2. An entry that was prepared but never submitted was stored too.

The mount now reads ahead only for the submitting thread, as with `O_DIRECT` and AIO. Its entry is among the unconsumed ones, which the program cannot reuse, and all that match must have the same buffers.

**Cost.** A thread has one request in progress, which made deep queues of small reads [30 times slower](../decisions/mount-caller-rules.md). `-o async_dio` restores the flag. Writes of over 64 MiB are refused, as is every split write of a worker, which runs all io_uring writes without `O_DIRECT`.
A mount without the flag cannot be taken over by 0.6.0.

**Still open** with the flag: before 7.3, with `-o async_dio`, and after the takeover of a mount of 0.6.0. In 6.12.124, `fuse_direct_IO` does not advance `ki_pos` without the flag either, so `__io_read` would repeat every short read at the same offset.
That is why the inspection of rings and the gathering of parts could not be deleted. The commit that changed this was not found, so release candidates of 7.3 keep the flag.

**Tests.** `tests/cluster/mount/test_waiting_asynchronous_io.py` and `test_ring_entry_matching.py`. `test_asynchronous_io.py` now mounts with `async_dio`.

## Writes with `O_DIRECT` by a kernel thread

A model testing the fix found that large writes with `O_DIRECT` were refused too: under `IORING_SETUP_SQPOLL`, with `IOSQE_ASYNC` or `IOSQE_IO_DRAIN`, and after a link. 0.6.0 had stored them.
The last three run after their entry is consumed, so reading ahead for them would be one of the two wrong versions above.

**A wrong third version.** It recognized the polling thread by its name, and read ahead for it as for a submitting thread. A model testing it showed that this thread also runs linked entries that it has consumed.
A linked write of 2 MiB then stored the second MiB of a later entry with the same first MiB, even of another file. The change was reverted, and all four stay refused. `test_linked_write_of_a_polling_thread_does_not_store_a_later_entry` fails with that version.

With `IORING_SETUP_SQPOLL` and offset -1, reads and writes of 4 KiB and 4 MiB gave no wrong result, with or without `O_DIRECT` and registered files. With `-o async_dio`, each of those that ran was refused.

**Test.** `test_large_direct_write_of_a_kernel_thread_is_stored` is expected to fail.
