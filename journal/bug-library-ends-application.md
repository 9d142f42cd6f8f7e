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
- A failed allocation ends its thread instead of the process. No coroutine of the client is exception-safe, so every session of that moment is stopped and never destroyed. Calls in progress get `outcome_unknown`, later ones `unavailable`, and a new `FileSystem` works.

**Still open:** OpenSSL 3.0 dereferences a null lock if an allocation of its lazy initialization fails, and the dynamic linker aborts if it cannot allocate a new thread's local storage.
Neither can be caught. 3 of 104 reads and writes of 16 MiB still crashed, instead of 63, with 0 to 125 MiB left below `RLIMIT_AS` or `RLIMIT_DATA`.

## Rejected or failed

`OPENSSL_INIT_NO_ATEXIT` has no effect if the application has initialized OpenSSL first, as `import ssl` does.

The first version registered the exit handler with the first session. A model testing the fix found that it then ran before the destructors of
global objects, so a logger that wrote its last line there aborted in 20 of 20 runs.

## Test

`test_python_exits_while_a_daemon_thread_writes`, `test_exit_stops_clients_after_global_destructors_and_before_openssl` and `test_read_at_a_resource_limit_does_not_abort` in `tests/cluster/test_library_process.py`.
`test_new_client_works_after_a_failed_allocation` is there too, and `test_write_survives_any_remaining_address_space` is expected to fail.
