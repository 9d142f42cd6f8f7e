#pragma once

#include <algorithm>
#include <cstdint>

namespace quorumfs {

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace quorumfs
