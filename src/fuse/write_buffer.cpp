#include "fuse/write_buffer.h"

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxRunBytes = 2 * kMaxStripeLength;
// Bounds the time that fsync and close wait, and one file's share of the memory.
constexpr size_t kMaxQueuedRunCount = 8;
// Memory is reserved in steps of at least this, so that tiny writes need few permits.
constexpr uint64_t kMinReservationBytes = 16 << 10;

}  // namespace

WriteBuffer::WriteBuffer(Client& client, const MountOptions& options, Semaphore& memory,
                         FileHandle handle, std::function<void(const Error&)> failure_handler)
    : client_(client),
      options_(options),
      memory_(memory),
      handle_(handle),
      failure_handler_(std::move(failure_handler)),
      scope_(client.get_runtime()) {}

Task<Result<void>> WriteBuffer::add_write(uint64_t offset, Buffer data, SetIdBits set_id_bits) {
  Run* run = find_extensible_run(offset, data.size(), set_id_bits);
  if (run == nullptr || run->data.size() + data.size() > run->reserved_bytes) {
    co_await progressed_.wait_until([this] { return queued_runs_.size() < kMaxQueuedRunCount; });
    const uint64_t reserved_bytes = std::max(data.size(), kMinReservationBytes);
    std::optional<Semaphore::Permit> permit = co_await memory_.acquire(reserved_bytes);
    if (error_) co_return Failure(*error_);
    run = find_extensible_run(offset, data.size(), set_id_bits);
    if (run == nullptr) {
      run = &queued_runs_.emplace_back(Run{.offset = offset, .set_id_bits = set_id_bits});
      if (added_run_count_++ == committed_run_count_) scope_.spawn(commit_runs());
    }
    run->permits.push_back(std::move(*permit));
    run->reserved_bytes += reserved_bytes;
  }
  run->data += data.get_view();
  co_return Result<void>{};
}

Task<void> WriteBuffer::wait_for_writes() {
  const uint64_t run_count = added_run_count_;
  co_await progressed_.wait_until([&] { return error_ || committed_run_count_ >= run_count; });
}

Task<Result<void>> WriteBuffer::flush_writes() {
  const Deadline deadline = options_.get_retry_deadline(client_.get_runtime().get_time());
  retry_deadline_ = std::min(retry_deadline_, deadline);
  for (Run& run : queued_runs_) run.flush_deadline = std::min(run.flush_deadline, deadline);
  co_await wait_for_writes();
  if (error_) co_return Failure(*error_);
  co_return Result<void>{};
}

WriteBuffer::Run* WriteBuffer::find_extensible_run(uint64_t offset, size_t size,
                                                   SetIdBits set_id_bits) {
  if (queued_runs_.empty()) return nullptr;
  Run& run = queued_runs_.back();
  const uint64_t next_offset =
      run.offset == kAppendOffset ? run.offset : run.offset + run.data.size();
  const bool is_extensible = offset == next_offset && set_id_bits == run.set_id_bits &&
                             run.data.size() + size <= kMaxRunBytes;
  return is_extensible ? &run : nullptr;
}

Task<Result<WriteResult>> WriteBuffer::commit_run(Run run) {
  Runtime& runtime = client_.get_runtime();
  retry_deadline_ = std::min(run.flush_deadline, options_.get_retry_deadline(runtime.get_time()));
  if (runtime.get_time() >= retry_deadline_) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the buffered writes were not committed within {} s of fsync or close",
                         kWriteRetryTimeout / 1s);
  }
  const Buffer data = Buffer::copy_from(std::exchange(run.data, {}));
  co_return co_await retry_operation(
      runtime, [&] { return client_.write_file(handle_, run.offset, data, run.set_id_bits); },
      [&](const Error& error) {
        return is_definite_refusal(error) && runtime.get_time() < retry_deadline_;
      });
}

Task<void> WriteBuffer::commit_runs() {
  while (!queued_runs_.empty()) {
    Run run = std::move(queued_runs_.front());
    queued_runs_.pop_front();
    const Result<WriteResult> result = co_await commit_run(std::move(run));
    if (!result) {
      error_ = result.error();
      queued_runs_.clear();
      failure_handler_(*error_);
    }
    ++committed_run_count_;
    progressed_.notify_all();
  }
}

}  // namespace quorumfs
