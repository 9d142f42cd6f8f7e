#pragma once

#include <cstdint>

namespace quorumfs {

// With this bit in its offset, a write is an append that gives kNotSupported unless the other bits
// equal the file's size.
inline constexpr uint64_t kEndOfFileOffsetFlag = uint64_t{1} << 63;

}  // namespace quorumfs
