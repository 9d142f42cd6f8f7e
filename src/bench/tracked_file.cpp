#include "bench/tracked_file.h"

#include "client/overload_retry.h"

namespace quorumfs::bench {
namespace {

constexpr uint64_t kMaxSmallWriteBytes = 64 << 10;

}  // namespace

TrackedFile::~TrackedFile() {
  worker_.finished_files.push_back({std::move(expected_), worker_.loop.get_time()});
}

Task<Result<void>> TrackedFile::create(Target& client, TimePoint intended_start) {
  has_delete_fencing_ = client.has_delete_fencing();
  Target::OpenResult file = co_await client.create_file(
      expected_.path, expected_.is_log ? WriteAccess::kAppend : WriteAccess::kPositional);
  worker_.recorder.record_result("create", intended_start, file);
  if (!file) {
    if (file.error().code != ErrorCode::kOutcomeUnknown) expected_.existence = Existence::kAbsent;
    co_return Failure(file.error());
  }
  expected_.existence = Existence::kPresent;
  file_ = std::move(*file);
  co_return Result<void>{};
}

Task<Result<void>> TrackedFile::write_next_record(TimePoint intended_start,
                                                  OverloadAction overload_action) {
  const uint32_t sequence = expected_.write_count;
  const bool must_fail = has_delete_fencing_ && expected_.existence == Existence::kAbsent;
  const Buffer record = expected_.content.generate_record(sequence);
  expected_.begin_write(sequence);
  const auto write_record = [&] {
    return expected_.is_log ? file_->append(record) : file_->write(size_, record);
  };
  const TimePoint call_time = worker_.loop.get_time();
  const Result<void> result = co_await (overload_action == OverloadAction::kRetry
                                            ? retry_while_overloaded(worker_.loop, write_record)
                                            : write_record());
  expected_.end_write(sequence, result);

  Recorder& recorder = worker_.recorder;
  recorder.record_result("write", intended_start, result, record.size());
  recorder.record_result("write_call", call_time, result, record.size());
  if (result) {
    size_ += record.size();
    if (record.size() <= kMaxSmallWriteBytes) {
      recorder.record_success("small_write", intended_start, record.size());
    }
  }
  if (has_error(result, ErrorCode::kOverloaded) || has_error(result, ErrorCode::kUnavailable)) {
    recorder.record_result("write_refusal", call_time, result);
  }
  if (result && must_fail) {
    recorder.get_verification().add_failure(fmt::format(
        "{}: write {} succeeded after the delete was acknowledged", expected_.path, sequence));
  }
  if (has_error(result, ErrorCode::kFileGone) && expected_.existence == Existence::kPresent) {
    recorder.get_verification().add_failure(fmt::format(
        "{}: write {} got file_gone, but the file was not deleted", expected_.path, sequence));
  }
  co_return result;
}

Task<Result<void>> TrackedFile::remove(Target& client) {
  return remove_expected_file(worker_, client, expected_);
}

Task<Result<void>> remove_expected_file(Worker& worker, Target& client, ExpectedFile& expected) {
  const Existence previous_existence = std::exchange(expected.existence, Existence::kUnknown);
  const TimePoint start_time = worker.loop.get_time();
  const Result<void> result = co_await client.remove_file(expected.path);
  worker.recorder.record_result("delete", start_time, result);
  if (result) {
    expected.existence = Existence::kAbsent;
  } else if (result.error().code != ErrorCode::kOutcomeUnknown) {
    expected.existence = previous_existence;
  }
  co_return result;
}

Task<Target::OpenResult> open_created_file(Worker& worker, std::string path) {
  const TimePoint start_time = worker.loop.get_time();
  Target::OpenResult file = co_await worker.auditor->open_file(path, WriteAccess::kNone);
  worker.recorder.record_result("open", start_time, file);
  if (has_error(file, ErrorCode::kNotFound)) {
    worker.recorder.get_verification().add_failure(
        fmt::format("{}: not found after its create was acknowledged", path));
  }
  co_return file;
}

Task<bool> read_record(Worker& worker, TargetFile& file, const ExpectedFile& expected,
                       uint32_t sequence, uint64_t offset) {
  const uint32_t length = expected.content.get_record_length(sequence);
  const TimePoint start_time = worker.loop.get_time();
  const Result<Buffer> bytes = co_await file.read(offset, length);
  worker.recorder.record_result("read", start_time, bytes, length);
  if (bytes && !expected.content.is_record_equal(sequence, bytes->get_view())) {
    worker.recorder.get_verification().add_failure(
        fmt::format("{}: a read of {} bytes at offset {} differs from acknowledged write {}",
                    expected.path, length, offset, sequence));
  }
  co_return bytes.has_value();
}

Task<bool> read_records(Worker& worker, TargetFile& file, const ExpectedFile& expected) {
  for (uint32_t sequence = 0; sequence < expected.write_count; ++sequence) {
    const uint64_t offset = uint64_t{sequence} * expected.content.max_record_bytes;
    if (!co_await read_record(worker, file, expected, sequence, offset)) co_return false;
  }
  co_return true;
}

}  // namespace quorumfs::bench
