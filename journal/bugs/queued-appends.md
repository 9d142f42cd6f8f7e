# Concurrent appends to one file miss the deadline

**Not fixed.** Found by a model that tested the documented limits of the mount against the brief.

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
Sampling `/proc` for sleeping threads, only to refuse them, could separate the two without a risk to data. It would miss threads too, and was not built.

**Related waits.** The same lock makes a write wait for a truncation. `inode_lock` and the wait for a page write ignore signals, so a killed process stays until the mount answers the holder. No request reveals such a waiter.
`fs.fuse.default_request_timeout` cannot be turned off by one mount. `PR_SET_IO_FLUSHER` was not added: it needs `CAP_SYS_RESOURCE`, which the test machine withholds, and no hang in reclaim has been seen.

**Test.** `test_concurrent_appends_on_slow_disks_meet_the_deadline` and `test_process_that_is_queued_behind_an_append_can_be_killed` in `tests/cluster/test_kernel_limits.py`, which are expected to fail.
