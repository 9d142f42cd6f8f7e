#pragma once

#include <cstdint>
#include <string_view>

namespace quorumfs {

// Returns the CRC32C of `bytes`, continuing from `previous`, the CRC32C of the preceding bytes.
uint32_t compute_crc32c(std::string_view bytes, uint32_t previous = 0);

}  // namespace quorumfs
