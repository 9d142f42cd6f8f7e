#include "storage/storage_disk.h"

#include "common/log.h"
#include "io/runtime/detached_task.h"
#include "rpc/frame.h"

namespace quorumfs {
namespace {

constexpr uint64_t kReadMemoryBytes = 4 * kMaxPayloadBytes;
constexpr uint64_t kMaxOperationCount = 1024;
constexpr uint64_t kMinReadCharge = kReadMemoryBytes / kMaxOperationCount;
// An operation continues after its deadline, and its caller repeats it. With this many such
// operations no other starts, or they would take all the time of a slow disk.
constexpr size_t kMaxOverdueOperationCount = 8;

Task<Result<std::vector<std::optional<RangeSet>>>> load_durable_ranges(
    FragmentStore& store, std::vector<FragmentKey> keys, bool is_index_only) {
  QFS_CO_ASSIGN_OR_RETURN(const auto fragments, co_await store.load_fragments(std::move(keys)));
  const auto errors = co_await (is_index_only ? store.verify_suspect_files(fragments)
                                              : store.verify_file_lengths(fragments));
  if (store.get_failure()) co_return Failure(*store.get_failure());
  std::vector<std::optional<RangeSet>> ranges;
  ranges.reserve(fragments.size());
  for (const FragmentPointer& fragment : fragments) {
    ranges.emplace_back();
    if (errors.contains(fragment->get_key())) continue;
    ranges.back() = store.get_durable_ranges(*fragment).get_difference(fragment->unreadable_blocks);
  }
  co_return ranges;
}

}  // namespace

StorageDisk::StorageDisk(Runtime& runtime, Disk& disk, std::unique_ptr<FragmentStore> store)
    : runtime_(runtime),
      store_(std::move(store)),
      stall_detector_(runtime, disk, [this] { handle_timeout_change(); }),
      read_memory_(kReadMemoryBytes),
      operation_slots_(kMaxOperationCount),
      tasks_(runtime) {}

void StorageDisk::start_scrubber(const StorageOptions& options, BackgroundPacer& pacer,
                                 ParityChecker parity_checker) {
  scrub_rate_limiter_.emplace(runtime_, options.scrub_bytes_per_second);
  const auto throttle = [this, &pacer](uint64_t byte_count) -> Task<void> {
    co_await pacer.acquire_bytes(BackgroundClass::kScrub, byte_count);
    co_await scrub_rate_limiter_->acquire_bytes(byte_count);
  };
  tasks_.spawn(
      run_scrubber(runtime_, *store_, throttle, options.scrub_interval, std::move(parity_checker)));
  tasks_.spawn(run_index_scrubber(runtime_, *store_, throttle, options.scrub_interval));
}

template <typename T>
Task<T> StorageDisk::run_with_permit(Task<T> operation, Semaphore::Permit permit,
                                     Deadline deadline) {
  const auto entry = operation_deadlines_.insert(deadline);
  T result = co_await operation;
  operation_deadlines_.erase(entry);
  operation_finished_.notify_all();
  co_return result;
}

bool StorageDisk::has_overdue_backlog() const {
  return operation_deadlines_.size() >= kMaxOverdueOperationCount &&
         *std::next(operation_deadlines_.begin(), kMaxOverdueOperationCount - 1) <=
             runtime_.get_time();
}

template <typename T>
Task<Result<T>> StorageDisk::run_detached(Task<Result<T>> operation, Semaphore& limit,
                                          uint64_t units, Deadline deadline) {
  std::optional<Semaphore::Permit> permit;
  if (co_await operation_finished_.wait_until([this] { return !has_overdue_backlog(); }, deadline))
    permit = co_await limit.acquire(units, deadline);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "the queue of disk {} was full until the deadline",
                         store_->get_disk_index());
  }
  std::optional<Result<T>> result = co_await run_in_scope(
      tasks_, run_with_permit(std::move(operation), std::move(*permit), deadline), deadline);
  if (result) co_return std::move(*result);
  co_return make_error(ErrorCode::kDeadlineExceeded, "disk {} did not respond before the deadline",
                       store_->get_disk_index());
}

Task<Result<FragmentPointer>> StorageDisk::load_fragment(FragmentKey key, Deadline deadline) {
  if (FragmentPointer fragment = store_->find_loaded_fragment(key)) co_return fragment;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<FragmentPointer> fragments,
      co_await run_detached(store_->load_fragments({key}), operation_slots_, 1, deadline));
  co_return fragments.front();
}

Task<Result<void>> StorageDisk::write_bytes(FragmentKey key, DataPiece piece,
                                            SpaceClass space_class, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(FragmentPointer fragment, co_await load_fragment(key, deadline));
  const bool reads_present_bytes =
      !fragment->get_ranges().get_intersection(piece.get_range()).empty();
  const uint64_t charge = std::max(piece.bytes.size(), kMinReadCharge);
  Task<Result<void>> write =
      store_->write_bytes(std::move(fragment), std::move(piece), space_class, deadline);
  if (!reads_present_bytes) co_return co_await write;
  co_return co_await run_detached(std::move(write), read_memory_, charge, deadline);
}

Task<Result<Buffer>> StorageDisk::read_ranges(FragmentKey key, RangeSet ranges,
                                              CacheMode cache_mode, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(FragmentPointer fragment, co_await load_fragment(key, deadline));
  const uint64_t charge = std::max(ranges.get_total_length(), kMinReadCharge);
  co_return co_await run_detached(
      store_->read_ranges(std::move(fragment), std::move(ranges), cache_mode), read_memory_, charge,
      deadline);
}

Task<Result<std::vector<std::optional<RangeSet>>>> StorageDisk::get_durable_ranges(
    std::vector<FragmentKey> keys, bool is_index_only, Deadline deadline) {
  return run_detached(load_durable_ranges(*store_, std::move(keys), is_index_only),
                      operation_slots_, 1, deadline);
}

Task<Result<void>> StorageDisk::delete_fragments(std::vector<FragmentKey> keys, Deadline deadline) {
  return run_detached(store_->delete_fragments(std::move(keys)), operation_slots_, 1, deadline);
}

Task<Result<void>> StorageDisk::discard_blocks(FragmentKey key, RangeSet blocks,
                                               Deadline deadline) {
  return run_detached(store_->discard_blocks(key, std::move(blocks)), operation_slots_, 1,
                      deadline);
}

Result<void> StorageDisk::check_health() const {
  if (store_->get_failure()) return Failure(*store_->get_failure());
  if (!stall_detector_.has_timed_out()) return {};
  return make_error(ErrorCode::kIoError, "disk {} has not completed an operation within {} s",
                    store_->get_disk_index(), StallDetector::kTimeout / 1s);
}

TimePoint StorageDisk::get_outage_start_time() const {
  return store_->get_failure_time().value_or(stall_detector_.has_timed_out() ? timeout_change_time_
                                                                             : runtime_.get_time());
}

uint64_t StorageDisk::get_change_count() const {
  return timeout_change_count_ + store_->get_lost_file_count() + (store_->get_failure() ? 1 : 0);
}

void StorageDisk::handle_timeout_change() {
  ++timeout_change_count_;
  timeout_change_time_ = runtime_.get_time();
  if (const Result<void> health = check_health(); !health) {
    QFS_LOG_ERROR("{}", health.error().message);
  } else {
    QFS_LOG_WARNING("disk {} responds again", store_->get_disk_index());
  }
}

}  // namespace quorumfs
