# A signal, an exit or another request's timeout dropped dirty pages

**Found by** two models testing the mount.

**How it showed.** A store to a shared mapping was lost in an outage, and a later `msync`, `fsync` and `close` succeeded. With `-o hard`, it took a signal to whichever process
had started the writeback, or a normal exit and 10 s. On a default mount, it took another process's `fstat` that had timed out in the last 100 ms.

**Cause.** The mount assumed that page writes carry thread id 0. Linux 7.3 puts the current thread's id into every request (`fuse_fill_creds`), so `KernelRequest` cancelled them
like that thread's own calls. Its circuit breaker for queued callers refused them too. Both paths bypass the handler, which is where a loss is recorded.

**Fix.** A page write or a release belongs to no caller: it has no interrupt handler, no polling for signals and no circuit breaker. Its handler always finishes, so every failure is recorded.

**Cost.** With `-o hard`, a process that exits with dirty pages now waits for the end of the outage, and the kernel does not let that wait be killed.

**Tests.** `test_hard_mount_keeps_pages_whose_writeback_a_dying_process_started` and `test_page_write_is_attempted_just_after_another_request_timed_out` in `tests/cluster/test_page_writes.py`.
