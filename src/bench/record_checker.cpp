#include "bench/record_checker.h"

#include <algorithm>

namespace quorumfs::bench {
namespace {

constexpr uint64_t kMinReadBytes = 4 << 20;

}  // namespace

Result<void> RecordChecker::check_records(std::string_view bytes) {
  is_present_.resize(expected_.write_count);
  const uint64_t initial_offset = offset_;
  while (bytes.size() >= kRecordHeaderBytes) {
    const uint64_t sequence = expected_.content.decode_sequence(bytes);
    if (sequence >= expected_.write_count) return make_mismatch("bytes that no write sent");
    const uint32_t length = expected_.content.get_record_length(sequence);
    if (length > bytes.size()) break;
    QFS_RETURN_IF_ERROR(check_record(sequence, bytes.substr(0, length)));
    bytes.remove_prefix(length);
    offset_ += length;
  }
  if (offset_ == initial_offset && !bytes.empty()) return make_mismatch("a partial write");
  return {};
}

Result<void> RecordChecker::check_completeness(const ExpectedFile& snapshot) const {
  for (uint32_t sequence = 0; sequence < snapshot.write_count; ++sequence) {
    const bool is_present = sequence < is_present_.size() && is_present_[sequence];
    if (!is_present && !snapshot.unacknowledged_writes.contains(sequence)) {
      return make_error(ErrorCode::kCorruption, "acknowledged write {} of {} is missing", sequence,
                        snapshot.write_count);
    }
  }
  return {};
}

uint64_t RecordChecker::get_read_length() const {
  return std::max<uint64_t>(kMinReadBytes, expected_.content.max_record_bytes);
}

Result<void> RecordChecker::check_record(uint32_t sequence, std::string_view bytes) {
  const auto outcome = expected_.unacknowledged_writes.find(sequence);
  const char* defect = nullptr;
  if (!expected_.content.is_record_equal(sequence, bytes)) {
    defect = "has wrong bytes";
  } else if (is_present_[sequence]) {
    defect = "is present twice";
  } else if (!expected_.is_log && sequence != record_count_) {
    defect = "is at the wrong offset";
  } else if (outcome != expected_.unacknowledged_writes.end() &&
             outcome->second == WriteOutcome::kRefused) {
    defect = "was refused but is visible";
  }
  if (defect != nullptr) return make_mismatch(fmt::format("write {} {}", sequence, defect));
  is_present_[sequence] = true;
  ++record_count_;
  return {};
}

Failure RecordChecker::make_mismatch(std::string_view description) const {
  return make_error(ErrorCode::kCorruption, "offset {}: {}", offset_, description);
}

}  // namespace quorumfs::bench
