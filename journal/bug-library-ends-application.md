# The library crashed its application at exit and at resource limits

Found by a model testing the libraries and file commands.

## How it showed

Python aborted in 20 of 20 exits with a daemon thread in a call. A C++ program crashed in 16 to 31 of 900 exits with a live client. A large read aborted at the limit of descriptors or of address space.

## Cause

- A finalizing interpreter ends a thread with `pthread_exit()`, which unwound through a `noexcept` destructor.
- The exit handler of OpenSSL ran while client threads used it.
- Threads and event loops were created lazily inside coroutines, where any exception terminates the process.

## Fix

- A thread that cannot take the GIL again waits for the end of the process.
- An exit handler, registered after that of OpenSSL while the library is loaded, stops every session.
- Without a new thread, a bulk connection stays on the main loop, a computation runs on an existing thread, and a DNS lookup fails.

**Still open:** a failed allocation on a client thread aborts the process. No coroutine of the client is exception-safe, and no attempt to change that has been made.

## Rejected or failed

`OPENSSL_INIT_NO_ATEXIT` has no effect if the application has initialized OpenSSL first, as `import ssl` does.

The first version registered the exit handler with the first session. A model testing the fix found that it then ran before the destructors of
global objects, so a logger that wrote its last line there aborted in 20 of 20 runs.

## Test

`test_python_exits_while_a_daemon_thread_writes`, `test_exit_stops_clients_after_global_destructors_and_before_openssl` and `test_read_at_a_resource_limit_does_not_abort` in `tests/cluster/test_library_process.py`.
`test_read_at_the_memory_limit_does_not_abort` is expected to fail.
