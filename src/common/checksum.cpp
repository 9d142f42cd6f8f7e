#include "common/checksum.h"

#include <isa-l/crc.h>

namespace quorumfs {

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace quorumfs
