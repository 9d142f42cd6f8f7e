# Killing the users of a mount during an outage

## Problem

Once the mount process has read a request, the kernel makes a dying caller wait for the reply. It
reports only the first signal, and does not say whether that is fatal. Answering every interrupt with
EINTR would break programs with timers, so the mount polls the caller's `SigPnd` for SIGKILL after an
interrupt.

That passed its test. Then a stress run (16 processes doing random operations on two mounts, one
killed every 100 ms, while 2, 8 or 14 of 14 nodes were paused) showed kills that took 30 and 40 s.
`/proc/PID/stack` gave two causes.

| Stack | Cause | Remedy |
|---|---|---|
| `fuse_flush` | The close at exit is never interrupted, and waited 10 s for an unlock | Wait 1 s; the unlock continues in the background |
| `filename_unlinkat` | The directory's lock is not killable, and each process ahead held it for one or two timeouts | After a timeout, other threads' requests on that inode fail at once for 100 ms |

Afterwards the closes took under 2 s. One kill of 268 still took 29 s, in `lookup_open`, with the
outage held until it ended. A regression test with 8 queued callers now takes one timeout.

## Rejected

A circuit breaker per partition for all operations would drain the queue too, but would also fail
calls that arrive just before the cluster is back, in every directory. The thread that timed out is
exempt for the same reason, although the kernel then repeats its lookup and doubles its wait.

## What delays a fatal signal in 0.6.0

- A process that waits in the kernel for the lock of a directory or file exits once the holder's call ends. In an outage that can take several timeouts.
  To shorten such a queue, the calls in it fail with `EIO` for 100 ms after a timeout.
- If the mount process is stopped, a request that it has already taken waits until it is resumed or killed.

On a hard mount, a fatal signal ends a waiting call within about a second, except in these cases:

- The call waits for pages of a mapping that are being written.
- It waits for the kernel's lock of a file or directory, which another waiting call holds. Kill that caller too.
- The process is already exiting. Its calls end with `ETIMEDOUT` after 10 s.
