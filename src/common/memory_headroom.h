// OpenSSL and the dynamic linker crash if some of their allocations fail. These checks precede
// their use, and throw instead. They reserve nothing, so another thread can still take the memory.
#pragma once

namespace quorumfs {

// The checks do nothing until this is called, which must precede the first thread that uses them.
void enable_headroom_checks();
// Throws std::bad_alloc unless this thread can allocate enough for a TLS handshake.
void check_heap_headroom();
// Throws std::system_error, like std::thread, unless a new thread's stack and local storage fit.
void check_thread_headroom();

}  // namespace quorumfs
