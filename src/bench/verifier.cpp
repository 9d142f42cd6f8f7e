#include "bench/verifier.h"

#include <algorithm>

#include "bench/record_checker.h"
#include "client/transient_error.h"

namespace quorumfs::bench {
namespace {

constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 500ms;

Task<Result<void>> check_content(TargetFile& file, const ExpectedFile& expected) {
  const uint64_t size = file.get_initial_size();
  RecordChecker checker(expected);
  while (checker.get_offset() < size) {
    const uint64_t offset = checker.get_offset();
    const uint64_t length = std::min(checker.get_read_length(), size - offset);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file.read(offset, length));
    if (bytes.empty()) {
      co_return make_error(ErrorCode::kCorruption, "end of file at offset {}, but the size is {}",
                           offset, size);
    }
    QFS_CO_RETURN_IF_ERROR(checker.check_records(bytes.get_view()));
  }
  co_return checker.check_completeness(expected);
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
