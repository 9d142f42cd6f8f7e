// The timing of the writers' registrations on write-once files. Lateness can make a buffered write
// fail or leave a file unfrozen, but never changes a frozen file.
#pragma once

#include "common/time.h"

namespace quorumfs {

inline constexpr Duration kWriterRenewalInterval = 1min;
// A registration of this age no longer prevents a freeze, by the wall times of the leaders.
inline constexpr Duration kWriterTimeout = 5min;
// A writer without a registration claims this generation of its inode. That retains no file, and
// prevents a freeze from version 3.
inline constexpr uint64_t kWriterClaimGeneration = 0;

}  // namespace quorumfs
