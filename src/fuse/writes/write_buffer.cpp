#include "fuse/writes/write_buffer.h"

#include <bit>

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Bounds the time that fsync and close wait, and one file's share of the memory.
constexpr size_t kMaxRunCount = 9;
// On a slow link, more could not be committed within the deadline of a flush.
constexpr size_t kMaxBytesOnSlowLink = 2 * WriteSizer::kMinPartLength;
// A shorter run takes little of a link.
constexpr size_t kMinLargeRunBytes = WriteSizer::kMinPartLength / 4;
// After a refusal. Such a part meets its deadline at 2 Mbit/s.
constexpr size_t kShortPartLength = 256 << 10;
// Memory is reserved in steps of at least this, so that tiny writes need few permits.
constexpr uint64_t kMinReservationBytes = 16 << 10;
// See enable_commit_delay(), and journal/decisions/immutable-trees.md.
constexpr Duration kMaxCommitDelay = 100ms;
constexpr size_t kMinUndelayedBytes = 1 << 20;

}  // namespace

WriteBuffer::WriteBuffer(Client& client, const MountOptions& options, Semaphore& memory,
                         FileHandle handle, ResultHandler result_handler,
                         std::shared_ptr<RefusedCommits> refused_commits)
    : client_(client),
      options_(options),
      memory_(memory),
      handle_(handle),
      result_handler_(std::move(result_handler)),
      refused_commits_(std::move(refused_commits)),
      scope_(client.get_runtime()) {}

void WriteBuffer::Run::append_data(Buffer data) {
  const size_t old_length = std::exchange(length, length + data.size());
  if (old_length == 0) {
    storage = std::move(data);
    return;
  }
  if (length > storage.size()) {
    const Buffer old_storage = std::exchange(
        storage, Buffer::allocate(std::min<size_t>(std::bit_ceil(2 * length), kMaxStripeLength)));
    std::copy_n(old_storage.data(), old_length, storage.get_mutable_data());
  }
  std::ranges::copy(data.get_view(), storage.get_mutable_data() + old_length);
}

Task<Result<void>> WriteBuffer::add_write(uint64_t offset, Buffer data, SetIdBits set_id_bits) {
  Run* run = nullptr;
  const auto can_add_write = [&] {
    run = find_extensible_run(offset, data.size(), set_id_bits);
    return (run != nullptr || runs_.size() < kMaxRunCount) &&
           (runs_.empty() || sizer_.is_link_fast() ||
            count_buffered_bytes() + data.size() <= kMaxBytesOnSlowLink);
  };
  co_await progressed_.wait_until(can_add_write);
  const uint64_t reserved_bytes = std::max(data.size(), kMinReservationBytes);
  std::optional<Semaphore::Permit> permit;
  if (run == nullptr || run->length + data.size() > run->reserved_bytes) {
    permit = co_await memory_.acquire(reserved_bytes);
    co_await progressed_.wait_until(can_add_write);
  }
  if (error_) co_return Failure(*error_);
  if (runs_.empty()) scope_.spawn(commit_runs());
  if (run == nullptr) run = &runs_.emplace_back(client_.get_runtime(), offset, set_id_bits);
  if (permit) {
    run->permits.push_back(std::move(*permit));
    run->reserved_bytes += reserved_bytes;
  }
  run->append_data(std::move(data));
  if (is_commit_due()) commit_requested_.notify_all();
  start_pipelined_attempts();
  co_return {};
}

Task<void> WriteBuffer::wait_for_writes() {
  const uint64_t run_count = committed_run_count_ + runs_.size();
  awaited_run_count_ = run_count;
  commit_requested_.notify_all();
  co_await progressed_.wait_until([&] { return error_ || committed_run_count_ >= run_count; });
}

Task<Result<void>> WriteBuffer::flush_writes() {
  const Deadline deadline = options_.get_retry_deadline(client_.get_runtime().get_time());
  for (Run& run : runs_) run.flush_deadline = std::min(run.flush_deadline, deadline);
  co_await wait_for_writes();
  if (error_) co_return Failure(*error_);
  co_return Result<void>{};
}

WriteBuffer::Run* WriteBuffer::find_extensible_run(uint64_t offset, size_t size,
                                                   SetIdBits set_id_bits) {
  if (runs_.empty()) return nullptr;
  Run& run = runs_.back();
  const bool is_extensible = !run.is_sealed && offset == run.get_next_offset() &&
                             set_id_bits == run.set_id_bits &&
                             run.length + size <= sizer_.get_part_length();
  return is_extensible ? &run : nullptr;
}

size_t WriteBuffer::count_buffered_bytes() const {
  size_t byte_count = 0;
  for (const Run& run : runs_) byte_count += run.length;
  return byte_count;
}

bool WriteBuffer::is_commit_due() const {
  return !delays_commits_ || awaited_run_count_ > committed_run_count_ || runs_.size() > 1 ||
         runs_.front().length >= kMinUndelayedBytes;
}

void WriteBuffer::start_pipelined_attempts() {
  // Otherwise a stripe that is stored ahead could reach its deadline before its predecessor ends.
  if (!sizer_.is_link_fast()) return;
  for (Run& run : runs_) {
    const bool may_grow = &run == &runs_.back() && run.length < kMaxStripeLength;
    if (&run == &runs_.front() || run.is_sealed || may_grow) continue;
    run.pipelined_attempt.spawn(
        detail::store_result(write_run(run, &run.predecessor_committed), run.pipelined_result));
  }
}

Task<Result<WriteResult>> WriteBuffer::write_run(Run& run, Event* commit_gate, size_t part_length) {
  run.is_sealed = true;
  const Deadline settlement_deadline =
      std::min(run.flush_deadline, options_.get_retry_deadline(client_.get_runtime().get_time()));
  return sizer_.measure_write(
      run.length, client_.write_file(handle_, run.offset, run.storage.get_slice(0, run.length),
                                     {.set_id_bits = run.set_id_bits,
                                      .commit_gate = commit_gate,
                                      .part_length = part_length,
                                      .settlement_deadline = settlement_deadline}));
}

Task<Result<WriteResult>> WriteBuffer::write_run_in_order(Run& run) {
  Runtime& runtime = client_.get_runtime();
  RefusedCommits::Ticket ticket(*refused_commits_);
  TimePoint start_time = runtime.get_time();
  Duration progress_duration = refused_commits_->get_progress_duration();
  const auto exclude_progress = [&] {
    const Duration previous_duration =
        std::exchange(progress_duration, refused_commits_->get_progress_duration());
    extend_deadlines(
        std::min(progress_duration - previous_duration, runtime.get_time() - start_time));
  };
  while (!ticket.is_first()) {
    co_await ticket.wait_for_change();
    exclude_progress();
    if (runtime.get_time() >= run.get_deadline()) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the earlier buffered writes of this mount were refused for {} s",
                           kWriteRetryTimeout / 1s);
    }
  }
  start_time = runtime.get_time();
  const Result<WriteResult> result = co_await write_run(run, nullptr, kShortPartLength);
  refused_commits_->record_attempt(result, runtime.get_time() - start_time);
  exclude_progress();
  co_return result;
}

void WriteBuffer::extend_deadlines(Duration duration) {
  for (Run& run : runs_) {
    for (Deadline* deadline : {&run.flush_deadline, &run.retry_deadline}) {
      if (*deadline != kNoDeadline) *deadline += duration;
    }
  }
}

Task<Result<WriteResult>> WriteBuffer::commit_run(Run& run) {
  Runtime& runtime = client_.get_runtime();
  if (runtime.get_time() >= run.flush_deadline) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the buffered writes were not committed within {} s of fsync or close",
                         kWriteRetryTimeout / 1s);
  }
  run.retry_deadline = options_.get_retry_deadline(runtime.get_time());
  std::optional<RefusedCommits::Entry> refusal;
  const auto should_retry = [&](const Error& error) {
    if (run.length >= kMinLargeRunBytes && !refusal) refusal.emplace(*refused_commits_);
    return is_definite_refusal(error) && runtime.get_time() < run.get_deadline();
  };
  const auto start_attempt = [&] {
    const bool is_ordered = run.length >= kMinLargeRunBytes && !refused_commits_->is_empty();
    return is_ordered ? write_run_in_order(run) : write_run(run, nullptr);
  };
  if (run.is_sealed) {
    run.predecessor_committed.set();
    co_await run.pipelined_attempt.join();
    const Result<WriteResult>& result = *run.pipelined_result;
    if (result || !should_retry(result.error())) co_return result;
  }
  co_return co_await retry_operation(runtime, start_attempt, should_retry);
}

Task<void> WriteBuffer::commit_runs() {
  while (!runs_.empty()) {
    if (!is_commit_due())
      co_await commit_requested_.wait(client_.get_runtime().get_time() + kMaxCommitDelay);
    start_pipelined_attempts();
    const Result<WriteResult> result = co_await commit_run(runs_.front());
    runs_.pop_front();
    if (!result) {
      error_ = result.error();
      runs_.clear();
    }
    result_handler_(result);
    ++committed_run_count_;
    progressed_.notify_all();
  }
}

}  // namespace quorumfs
