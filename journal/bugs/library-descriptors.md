# The library exhausted its descriptors on a large cluster

Found by a model testing the runtime.

## How it showed

A reader held 116 descriptors with 40 nodes. At a limit scaled from 1,024 for 600 nodes, its reads failed after 10 s.

## Cause

A client kept up to four sockets per node for a minute after their last use, without a limit.

## Fix

A client of the library closes its least recently used sockets beyond half of the soft `RLIMIT_NOFILE`. Sockets with a call or an open segment stay.
A reader that cycles through more nodes than that pays for new handshakes. 600 nodes were not run.

At first each `FileSystem` had its own half, and the reads of a second one failed. The limit now applies to their sum. A client closes only its own sockets,
so beside an idle one that has used up the limit, it reconnects for most requests until those sockets expire, after at most 90 s.

## Rejected or failed

Raising the soft limit, as the command does, would break applications that use `select()`.

## Test

`test_reads_from_many_nodes_leave_descriptors_for_the_application` in `tests/cluster/test_library_process.py`.

## Repeated handshakes

With 1,024 descriptors and 1,000 nodes, the limit made each small read open about ten connections.

A client now moves each socket above the soft limit: it raises the limit, duplicates the descriptor, and restores the limit. The application's numbers and its limit stay as they were.
A channel that only reads counts as one socket instead of two. With 40 nodes and a soft limit of 40, one run each:

| Hard limit | Connections per read, including those between nodes | Read, ms |
|---|---|---|
| 4,096 | 0.5 | 4.1 |
| 40 | 6.4 | 8.7 |

A hard limit below the node count therefore still repeats handshakes. These would remove that, and were not tried:

- A private descriptor table for each network thread. It needs `unshare(2)` or Linux 5.9, and the name resolver's threads are shared between loops.
- Reads as datagrams. They would cover only shards of one packet, and a recorded request could be replayed for a larger response.
- Reads through a few [cache nodes](../decisions/hot-data-caches.md).

A process that `posix_spawn` starts during the move inherits the raised limit. A `fork()` waits for it.
The cost is five system calls per socket, and a descriptor table of at most 128 KiB, whatever the cluster's size.
The test is `test_sockets_beyond_the_soft_descriptor_limit_stay_open`.
