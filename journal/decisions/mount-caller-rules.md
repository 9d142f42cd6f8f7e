# Rules for the mount's callers

The mount guessed wherever it could not read a caller's system call, and each guess had a wrong answer. The kernel sources read here are Debian's 6.1.197 and 6.12.124. Everything ran on 7.3 only.

## Uninspectable callers

They get `EACCES`. An option to serve them anyway was rejected, because it would keep every guess and four known issues.

A read of `/proc/ID/syscall` had a timeout of 0.8 s, because `lock_trace` waits for an `execve`, which can wait for the mount. A timeout counted as "the thread is in no call".
So a reader thread that was not scheduled made a `pwrite` of 5 MiB commit in parts.

- **Refuse after a timeout.** Not built. It fails ordinary writes on a busy machine, and the AIO writes of a process that calls `execve`.
- **Count only the time in which the reader is in state `D`.** Chosen. That state shows the lock, and a process that holds it has no thread in a synchronous write. Any other delay only delays the call.

`test_slow_inspection_neither_tears_nor_refuses_a_write` stops the readers for 2.5 s. It fails with the plain timeout.

A socket got no alias for a rename through io_uring, because `connect` fails on an alias. io_uring runs every rename on a worker and starts a `connect` inline, so only workers now get aliases.

## A mount that is detached or covered

The mount updates the kernel's sizes and parents by calls on itself, and skipped them when it found no path to itself. Now every open file holds a directory of the mount, and an OPEN that finds none gives `ENOTCONN`.
So does the GETATTR of a moved directory whose new path is unreachable.

`open_tree` refuses a detached mount (`check_mnt`) and any user but root. Those cases hold a plain descriptor. That makes the mount busy until the RELEASE, which the kernel sends just after `close`, so it gets no removal delay.

## AIO and io_uring

Three wrong answers remained. Offset -1 in a reused entry overwrote the previous write, `RWF_NOAPPEND` in one appended, and a split write tore if its submission waited: 5 of 6 MiB were visible during a page fault.

**Clear `FUSE_ASYNC_DIO`.** Tried, as a change of one line, and rejected then; [it is now the default from 7.3](../bugs/io-uring-file-offset.md). Every caller then waits for its request, and 7.3 advances offset -1. But:

- The queue depth becomes 1. The table has `fio --ioengine=libaio --direct=1 --iodepth=32 --bs=16k`, in three alternating runs of 3 s on 14 local nodes and 4 cores of an overloaded host.
- The parts of a large write no longer arrive together. The mount would have to write ahead from a ring's entry, which can be a finished or a later one with another length.
  It would also have to refuse or tear every split write with a reused entry, which is atomic today. That trades the promise of atomic writes for an offset that nothing promises.
- In 6.12.124, `fuse_direct_IO` never advances `ki_pos`, so `__io_read` repeats a short read at the same offset. Those kernels need the flag, so both modes and a probe would stay.

| Operations/s | With the flag | Without |
|---|---|---|
| Random reads | 24,300, 19,400, 18,900 | 567, 658, 622 |
| Random writes | 2,079, 1,738, 1,526 | 263, 70, 273 |

**Keep the flag, and wait or refuse.** Chosen.

| Case | Rule |
|---|---|
| The matched call is longer than the requests so far | Wait for the rest, for 10 s per request. Then fail all parts, also the late ones |
| The kernel sends the parts one by one (no `O_DIRECT`, up to 6.12) | Refuse a split write. Tested only with a false `uname` |
| An unreadable entry at the descriptor's file offset | The first write there is right for both meanings. Refuse the next one that may use the file offset |
| An unreadable entry on an `O_APPEND` descriptor, since 6.9 | Commit it only at the true end of the file |
| A split read at offset -1 | Its parts hid the repetition, so it returned the same bytes forever. The parts now count as one read |

Wrong guess: that any unmatched request of a process with a ring could be treated as the ring's. That refused the plain AIO overwrites of a process that had both. Exempting that process lost its writes at offset -1. Now the ring's counters must show an unfinished entry.

The first version of the wait had two faults. With 600 threads, incomplete writes held all 256 background requests and waited for each other, so the limit is now 4,096.
And its error was `unavailable`, which a hard mount repeats for each part separately.

`fuse_direct_io` marks no request as a call's last one. So a write with an unreadable entry is refused if its last request is full.
So are adjacent writes of over 64 MiB in all, because the limit of one commit could cut one of them.

A plain `read` into a mapping was not copied there if its process had any queue, because the request might be an earlier, asynchronous one. A thread's next request now waits for the copy, which makes that confusion harmless.

What stays is a choice, because each refusal would hit ordinary programs:

| Wrong answer | Its removal would |
|---|---|
| A vector of over 128 buffers with an unreadable entry tears if its submission waits | Refuse every such write of 256 bytes or more |
| The first read at offset -1 does not advance | Inspect every read |
