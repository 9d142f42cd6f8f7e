# A new process takes over the FUSE connection and the client's identity

**Problem.** A restart of the mount ended every open file, lock and container volume. A farm could upgrade a client only between two jobs.
[The design](../../docs/design/mount-takeover.md) describes the result.

| Question | Options | Choice and reason |
|---|---|---|
| Which process | `execve` in place, or a second process | A second one. A bad key, option or program then leaves the old process running |
| Locks and temporary files | Acquire them again under a new client id, or keep the id | Keep it. Another client could take a lock in between, and only its owner may write a temporary file. No node had to change |
| Requests in progress | Stop reading `/dev/fuse`; `FUSE_NOTIFY_RESEND`; read and defer | Defer. A handler can need later requests, such as page writes. A resend needs Linux 6.9, and would repeat mutations |
| Format | Protocol Buffers, or a list of members in each class | The lists. About 40 classes would each have needed a message and two conversions |
| Address | A socket in `/run`, or an abstract one | Abstract, with a random suffix: no directory must be writable, and no other user can occupy the name |
| A stop followed by a start | systemd's descriptor store, or a child process | The child, which also works without systemd. It exists only if the mount is bound elsewhere, so that other programs still get an error at once |

A crashed process is not covered. That would need a copy of the state outside the process at every reply.

## Found by reading, before the first run

- `absl::Hash` differs between processes. It was the checksum of mapped pages, so every dirty page would have counted as a conflict.
- A leader notifies the connection with the highest id. So the successor creates its client only after the predecessor has stopped.
- `Client::shut_down()` would end the session's read leases for good. The predecessor exits without it.
- The timers of claims and writer registrations must be part of the state. Otherwise frequent takeovers would postpone them for ever.

## Found in a virtual machine with Linux 6.1.197 and systemd 252

- The first version opened the mount point to name its socket, after `setsid`. That deadlocked `x-systemd.automount`. The test host has no autofs, so a test now checks the process's system calls.
- After a reload, `systemctl stop` sent SIGKILL at once, because systemd was not yet the parent of the process that had reported `MAINPID`. A takeover now forks twice.

## Stress

Ten files of mount tests, with the mapping fuzzer and those of AIO and io_uring, ran while both mounts were taken over in a loop. No test and none of the 1,342 takeovers failed.
The command took 202 ms in the median and 934 ms at most, on a loaded host.

The pause grows by 4 us per node. A remount would evict the unused ones first, but it also waits for the predecessor's page writes while it holds the superblock's lock. It was not built.

## The drain of 0.6.0

1. The mount stops buffering writes and passing leases to the kernel. It serves requests for another 100 ms, in which the kernel's leases end.
2. It *defers* new requests: it reads and stores them. It commits the buffered writes.
3. It is *quiescent* when no handler runs, every mutation has a known outcome, and none of its threads is in a call on the mount. A wait for a lock counts as deferred.

A running handler can depend on a later request, so these are not deferred:

| Request | While |
|---|---|
| Of the mount's own threads | Always |
| A read or write of pages | An invalidation, a reply or an access to a caller's memory is in progress |
| On a node | A refresh or barrier of that node is in progress |
| A write of one thread | A handler gathers the parts of that thread's write |

If the mount is not quiescent after 50 ms, it serves all requests for as long, and tries again with twice the limit, up to 800 ms.

After SIGTERM, a mount that is bound elsewhere drains too. It unmounts, and forks a child that makes the offer, with a detached mount for the successor to attach.
