#include "replication/snapshot_page.h"

#include <openssl/sha.h>

#include "common/key_encoding.h"
#include "replication/record_digest.h"

namespace quorumfs {
namespace {
constexpr size_t kRecordOverheadBytes = 16;
}  // namespace

std::string hash_encoded_records(std::string_view encoded_records) {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  QFS_CHECK(SHA256(reinterpret_cast<const uint8_t*>(encoded_records.data()), encoded_records.size(),
                   reinterpret_cast<uint8_t*>(hash.data())) != nullptr);
  return hash;
}

Result<proto::ReadSnapshotResponse> read_snapshot_page(const KeyValueSnapshot& snapshot,
                                                       const std::string& prefix,
                                                       const proto::ReadSnapshotRequest& request,
                                                       size_t page_bytes) {
  proto::ReadSnapshotResponse page;
  proto::KeyValueRecordList list;
  proto::RecordDigest ascending_digest;
  size_t byte_count = 0;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix.size());
    if (byte_count >= page_bytes || (!request.end_key().empty() && key >= request.end_key())) {
      page.set_next_key(std::string(key));
      return false;
    }
    if (!request.omits_records()) {
      proto::KeyValueRecord& record = *list.add_records();
      record.set_key(std::string(key));
      record.set_value(std::string(value));
    }
    add_record_to_digest(key, value, ascending_digest);
    byte_count += key.size() + value.size() + kRecordOverheadBytes;
    return true;
  };
  const std::string begin = prefix + request.start_key();
  QFS_RETURN_IF_ERROR(snapshot.scan(begin, get_prefix_end(prefix), add_record));

  const std::string end =
      page.next_key().empty() ? get_prefix_end(prefix) : prefix + page.next_key();
  proto::RecordDigest& digest = *page.mutable_digest();
  QFS_RETURN_IF_ERROR(snapshot.scan_descending(begin, end, [&](auto key, auto value) {
    add_record_to_digest(key.substr(prefix.size()), value, digest);
    return digest.record_count() <= ascending_digest.record_count();
  }));
  if (!is_same_digest(digest, ascending_digest)) {
    return make_error(
        ErrorCode::kCorruption,
        "two scans of one snapshot page differ: record_count={} ascending, {} descending",
        ascending_digest.record_count(), digest.record_count());
  }
  page.set_encoded_records(list.SerializeAsString());
  if (!request.known_records_hash().empty() &&
      request.known_records_hash() == hash_encoded_records(page.encoded_records())) {
    page.clear_encoded_records();
    page.set_has_known_records(true);
  }
  return page;
}

}  // namespace quorumfs
