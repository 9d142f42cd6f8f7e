# `mmap` during a large overwrite deadlocked its process

**Found by** a model that tested the mount. The fix for [torn large writes](torn-large-writes.md) caused it.

**How it showed.** One thread overwrote 2 MiB while another made the file's first shared mapping. Neither call returned, and `ps` blocked too.

**Cause.** `fuse_file_cached_io_open` waits for the parallel direct writes while `mmap` holds `mmap_lock`. The mount needs that lock to read the rest of the write's buffer.

**Fix.** While it waits for a writer's memory, the mount reads `wchan` of that process's threads every 0.5 s. If one is in that function, the write fails with `EINTR` before anything is applied.
The `mmap` then returns, and a repetition of the write succeeds. The check of a caller's locks already had a deadline, and no write waits for the other readers of memory.

**Cost.** Both calls take 0.5 s, and a program that does not repeat the write after `EINTR` fails. The detection needs a kernel with symbol names.

**Rejected.**

| Alternative | Reason |
|---|---|
| A timeout alone | It would refuse a write whose buffer is slow to fault in, such as a mapping of another file |
| Commit the requests one by one, or return a short count | The write can tear |
| Omit `FOPEN_PARALLEL_DIRECT_WRITES` | It removes the wait, but all overwrites of a file would [queue like appends](queued-appends.md) and could miss their 2 s. In one run of a prototype, no write was interrupted, and the median write of 32 threads took 47 ms instead of 5.5 ms |

**What remains,** by the source of 6.12.124: the kernel itself needs `mmap_lock` to pin a page of the buffer that is not present. If it deadlocks there, the mount has no request to refuse. Only the last alternative prevents that; with it, 32 threads' writes took 47 ms instead of 5.5 ms.
A model testing the fix showed this hang in 3 of 3 runs. It has no test: one in Python never hit the race, and one in C++ did not end within 80 s in 4 of 4 runs, for an unknown reason. In 2 of 6 runs, writes to other files got `EINTR` too, because the detection does not know which file is being mapped.

**Tests.** `test_mmap_during_large_overwrites_of_its_process_returns` in `tests/cluster/test_mappings_beside_calls.py`. `test_mmap_interrupts_no_overwrite_of_its_process` is expected to fail.

**Serial overwrites were measured again,** by mapping the file, which has the same effect in the kernel. Sixteen threads made 48 overwrites on disks of 200 ms. In one run, 38 were refused instead of 20.
That would turn a rare hang into refused writes whenever disks are slow, so the hang stays a known issue.

**Serial overwrites were then built and undone.** Commit fbf4f2e8 omitted the flag, and both tests above passed.
A model testing it overwrote disjoint ranges of one file on a healthy cluster. With 64 threads and disks of 20 ms, 68 of 128 writes gave `EIO`, against none before. With 32 threads, 2 MiB and disks of 40 ms, a write took 7.9 s instead of 0.8 s.
Keeping the flag only for `O_WRONLY` is no fix: the process can map the file through another descriptor, and the wait belongs to the inode. `mmap` sends no request before it.
