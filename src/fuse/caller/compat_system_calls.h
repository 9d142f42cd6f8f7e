// The system calls of 32-bit programs, which have other numbers and argument layouts.
#pragma once

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

bool is_32_bit_program(pid_t thread_id);
// Returns a 32-bit program's `call` with the native number, and with a write's offset in one
// argument. A call that the mount does not examine gets SystemCall::kOther. Except on x86, the
// result is that of a caller that cannot be inspected.
SystemCall translate_32_bit_call(SystemCall call);

}  // namespace quorumfs
