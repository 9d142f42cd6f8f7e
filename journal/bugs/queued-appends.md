# Concurrent appends to one file miss the deadline

**Fixed for a steady latency.** Found by a model that tested the documented limits of the mount against the brief. At full size, appends to a log in an overloaded partition took up to 26 s.

**How it shows.** 16 threads append to one file on one mount, and every disk has a delay of 200 ms. Single calls take up to 11 s, or 5.6 s with write leases. Nothing is lost.

**Cause.** `fuse_dio_wr_exclusive_lock` takes the inode's lock exclusively for `IOCB_APPEND` and for any write beyond the cached size, whatever `FOPEN_PARALLEL_DIRECT_WRITES` says, and holds it until the reply.
Threads that share a descriptor also wait for `f_pos_lock`. So the mount receives one append at a time, and no request says how long its caller has waited or how many others wait.

**Options, judged from the source of Linux 6.12 and not built.**

- Reply before the data is durable. That is buffering, which is available, and which changes the acknowledgement.
- Refuse appends once a file has been busy for 2 s. The mount cannot tell a caller that has waited from one that has just arrived, so plain writes would fail on a cluster that can serve them.
- Give each open its own kernel inode. Mappings of one file would stop being coherent, and shared descriptors would still wait.
- Search `/proc` for threads that sleep in a write to the file, and commit their buffers ahead. It gives no bound, because the search can miss threads, and a thread that is taken for a waiter
  after its call has been committed gets its record stored twice. That trades a delay for wrong data.

**Why the requests allow no fix.** With N waiting threads and a latency L, the lock makes the last success come after N x L. So calls beyond 2 s / L can only be refused.
Now take the same threads behind a mutex of their own, as in a logging library. Each `write` takes only L and meets the promise. But the mount receives the same
requests at the same times, because `fuse_in_header` and `fuse_write_in` carry no time. Any rule that refuses the first program therefore also fails most writes of the second.

**Fix.** Sampling `/proc` only to refuse writes separates the two without a risk to data. While a file has alternating writers ([not merely a slow write](job-start-regression.md)), `QueuedWriteMonitor` lists, every 150 ms,
the threads that sleep uninterruptibly in a write, in the sessions of its writers and openers. `syscw` in a thread's file `io` tells that call from a later one.
A write is refused if the shorter of the file's last two durations would take it, or any waiter, beyond 1.75 s. Other waiters count because a running thread can take the lock before them.
With 16 writers and disks of 200 ms, the slowest of 48 calls took 1.53 to 1.77 s in eight runs on a loaded host, with a limit of 1.8 s. Between 7 and 10 succeeded, which is the file's full rate.

Counting the library's 1 s for sending from the start of the call would also cover a sudden rise of the latency. It was rejected, because it refuses appends that now succeed within 2 s, as after each failover.
A waiter is missed if its session has neither written the file last nor has a live opener of it, or if the kernel has no I/O accounting.

**Related waits.** The same lock makes a write wait for a truncation. `inode_lock` and the wait for a page write ignore signals, so a killed process stays until the mount answers the holder. No request reveals such a waiter.
`fs.fuse.default_request_timeout` cannot be turned off by one mount. `PR_SET_IO_FLUSHER` was not added: it needs `CAP_SYS_RESOURCE`, which the test machine withholds, and no hang in reclaim has been seen.

**Test.** `tests/cluster/mount/test_queued_appends.py`. `test_process_that_is_queued_behind_an_append_can_be_killed` is expected to fail.
