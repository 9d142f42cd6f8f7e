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
- OpenSSL 3.0 dereferences null pointers after some failed allocations, and glibc aborts if it cannot allocate a thread's local storage or the record of a thread-local destructor.
  Neither can be caught, so the library checks for 4 MiB of free memory before each handshake step, datagram key and new thread. It therefore fails up to 4 MiB earlier.
- The network threads of a failed session kept running during OpenSSL's cleanup at exit. The exit handler now suspends them: 0 of 48 exits crashed, instead of 12.

Reads and writes of 16 MiB, and connections, ran with 0 to 200 MiB left below `RLIMIT_AS` or `RLIMIT_DATA`. Of 880 runs, 18 crashed without the last two changes, 9 with only the checks, and 2 with both.

**Still open:** the checks reserve nothing, so another thread can take the memory first. Both remaining crashes were aborts for a new thread's local storage.

## Rejected or failed

The crashes in OpenSSL were first attributed to its initialization, but they occur in processes that have already completed a handshake. Initializing it at load time was therefore not built.
Direct primitives cannot replace a TLS handshake, and `CRYPTO_set_mem_functions` would replace the application's allocator for OpenSSL too.

A later attempt made the creator of each thread wait until that thread had its local storage. On 2 cores, with each thread's start delayed by 10 ms, neither version crashed in 70 runs with 40 to 180 MiB left, so no gain could be shown, and it was not kept.
It could not end the fault either: any other thread can take the last page, and the C++ runtime's storage is allocated inside glibc, which aborts. Static storage (`initial-exec`) would cover only this library's 1,337 bytes, and can make `dlopen` fail.

`OPENSSL_INIT_NO_ATEXIT` has no effect if the application has initialized OpenSSL first, as `import ssl` does.

The first version registered the exit handler with the first session. A model testing the fix found that it then ran before the destructors of
global objects, so a logger that wrote its last line there aborted in 20 of 20 runs.

## Test

`test_python_exits_while_a_daemon_thread_writes`, `test_exit_stops_clients_after_global_destructors_and_before_openssl` and `test_read_at_a_resource_limit_does_not_abort` in `tests/cluster/test_library_process.py`.
`test_new_client_works_after_a_failed_allocation`, `test_connection_fails_cleanly_if_only_the_stack_of_its_thread_fits` and `test_exit_succeeds_after_a_failed_allocation` are there too, and `test_write_survives_any_remaining_address_space` is expected to fail.
