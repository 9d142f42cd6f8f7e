// A digest of a set of records. It depends neither on their order nor on their division into pages.
#pragma once

#include <string_view>

#include "common/checksum.h"
#include "proto/replication.pb.h"

namespace quorumfs {

inline void add_record_to_digest(std::string_view key, std::string_view value,
                                 proto::RecordDigest& digest) {
  const uint32_t key_checksum = compute_crc32c(key, key.size());
  const uint64_t checksum = uint64_t{key_checksum} << 32 | compute_crc32c(value, key_checksum);
  digest.set_record_count(digest.record_count() + 1);
  // A CRC is linear, so without the multiplication equal changes of two values could cancel out.
  digest.set_checksum_sum(digest.checksum_sum() + checksum * (2 * checksum + 1));
}

inline void merge_digest(const proto::RecordDigest& part, proto::RecordDigest& total) {
  total.set_record_count(total.record_count() + part.record_count());
  total.set_checksum_sum(total.checksum_sum() + part.checksum_sum());
}

inline bool is_same_digest(const proto::RecordDigest& left, const proto::RecordDigest& right) {
  return left.record_count() == right.record_count() && left.checksum_sum() == right.checksum_sum();
}

}  // namespace quorumfs
