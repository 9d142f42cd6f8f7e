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
