#include "bench/verifier.h"

#include <algorithm>

#include "client/transient_error.h"

namespace quorumfs::bench {
namespace {

constexpr uint64_t kReadBytes = 4 << 20;
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 500ms;

// Checks the records of one file, in file order.
class RecordChecker {
 public:
  explicit RecordChecker(const ExpectedFile& expected)
      : expected_(expected), is_present_(expected.write_count) {}

  // Checks the whole records at the start of `bytes`, which begin at get_offset().
  Result<void> check_records(std::string_view bytes) {
    while (bytes.size() >= kRecordHeaderBytes) {
      const uint64_t sequence = expected_.content.decode_sequence(bytes);
      if (sequence >= expected_.write_count) return make_mismatch("bytes that no write sent");
      const uint32_t length = expected_.content.get_record_length(sequence);
      if (length > bytes.size()) break;
      QFS_RETURN_IF_ERROR(check_record(sequence, bytes.substr(0, length)));
      bytes.remove_prefix(length);
      offset_ += length;
    }
    return {};
  }

  Result<void> check_completeness() const {
    for (uint32_t sequence = 0; sequence < expected_.write_count; ++sequence) {
      if (!is_present_[sequence] && !expected_.unacknowledged_writes.contains(sequence)) {
        return make_error(ErrorCode::kCorruption, "acknowledged write {} of {} is missing",
                          sequence, expected_.write_count);
      }
    }
    return {};
  }

  uint64_t get_offset() const { return offset_; }

  Failure make_mismatch(std::string_view description) const {
    return make_error(ErrorCode::kCorruption, "offset {}: {}", offset_, description);
  }

 private:
  Result<void> check_record(uint32_t sequence, std::string_view bytes) {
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

  const ExpectedFile& expected_;
  std::vector<bool> is_present_;
  uint32_t record_count_ = 0;
  uint64_t offset_ = 0;
};

Task<Result<void>> check_content(TargetFile& file, const ExpectedFile& expected) {
  const uint64_t size = file.get_initial_size();
  const uint64_t read_bytes = std::max<uint64_t>(kReadBytes, expected.content.max_record_bytes);
  RecordChecker checker(expected);
  while (checker.get_offset() < size) {
    const uint64_t offset = checker.get_offset();
    QFS_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await file.read(offset, std::min(read_bytes, size - offset)));
    QFS_CO_RETURN_IF_ERROR(checker.check_records(bytes.get_view()));
    if (checker.get_offset() == offset) co_return checker.make_mismatch("a partial write");
  }
  co_return checker.check_completeness();
}

Task<Result<Verification>> check_file(Target& target, const ExpectedFile& expected) {
  Target::OpenResult file = co_await target.open_file(expected.path, WriteAccess::kNone);
  if (has_error(file, ErrorCode::kNotFound) && expected.existence != Existence::kPresent) {
    co_return Verification{.absent_file_count = 1};
  }
  if (!file) co_return Failure(file.error());
  if (expected.existence == Existence::kAbsent) {
    co_return make_error(ErrorCode::kCorruption, "exists after its delete or its refused create");
  }
  QFS_CO_RETURN_IF_ERROR(co_await check_content(**file, expected));
  const uint64_t refused_count = std::ranges::count_if(
      expected.unacknowledged_writes,
      [](const auto& entry) { return entry.second == WriteOutcome::kRefused; });
  co_return Verification{
      .file_count = 1, .bytes = (*file)->get_initial_size(), .refused_write_count = refused_count};
}

}  // namespace

Task<Verification> verify_file(Target& target, ExpectedFile expected) {
  Runtime& runtime = Runtime::get_current();
  const Deadline deadline = runtime.get_time() + kRetryTimeout;
  Result<Verification> result = co_await check_file(target, expected);
  while (!result && is_transient_error(result.error()) && runtime.get_time() < deadline) {
    co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
    result = co_await check_file(target, expected);
  }
  if (result) co_return std::move(*result);
  Verification verification;
  verification.add_failure(fmt::format("{}: {}", expected.path, format_error(result.error())));
  co_return verification;
}

}  // namespace quorumfs::bench
