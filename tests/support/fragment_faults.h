#pragma once

#include <cstring>
#include <string>

#include "io/disk/disk.h"
#include "protocol/fragment_layout.h"
#include "support/result_assertions.h"

namespace quorumfs {

inline std::string get_fragment_path(FragmentKey key) {
  return fmt::format("storage/fragments/{}/{}", get_segment_owner(key.segment_id),
                     format_fragment_key(key));
}

// Inverts one bit at `offset` of a fragment, and recomputes the checksum of its page.
inline void flip_bit_under_valid_checksum(Disk& disk, FragmentKey key, uint64_t offset) {
  const auto file = get_value(disk.open_file(get_fragment_path(key), {}));
  const uint64_t page_offset = offset / kBlockLength * kPageLength;
  std::string page(kPageLength, '\0');
  ASSERT_EQ(get_value(file->read(page_offset, page)), kPageLength);
  page[offset % kBlockLength] ^= 0x10;
  const uint32_t checksum =
      compute_block_checksum(key, round_down_to_block(offset), {page.data(), kBlockLength});
  std::memcpy(&page[kBlockLength], &checksum, sizeof checksum);
  get_value(file->write(page_offset, page));
  get_value(file->sync());
}

}  // namespace quorumfs
