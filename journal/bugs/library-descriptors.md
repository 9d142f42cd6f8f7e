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
