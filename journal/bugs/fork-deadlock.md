# The child of a `fork()` hung in its first connection

Found by a model testing the libraries and file commands.

## How it showed

A child hung after 130 to 634 forks, while other clients of the parent were connecting.

## Cause

It inherited a lock of OpenSSL that a thread of the parent held.

## Fix

`fork()` waits until no session is being created or stopped, and until every event loop is between two iterations. That covers every lock that those threads take, the log's too.
It costs each loop iteration two shared locks, and a `fork()` up to 0.2 s while another thread closes a client.

## Test

`test_fork_during_handshakes_does_not_hang_the_child` in `tests/cluster/test_library_process.py`. It depends on timing; it failed in its one run against 0.4.0.
