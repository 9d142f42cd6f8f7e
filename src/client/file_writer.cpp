#include "client/file_writer.h"

#include <absl/cleanup/cleanup.h>

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxGoneHandleCount = 65536;
// One in this many parts of the write timeout is left for returning the result to the caller.
constexpr int kResponseMarginDivisor = 20;

}  // namespace

FileWriter::FileWriter(Runtime& runtime, MetadataSession& session, DataPath& data_path,
                       LockManager& lock_manager, const ClientOptions& options)
    : runtime_(runtime),
      session_(session),
      data_path_(data_path),
      lock_manager_(lock_manager),
      options_(options),
      latency_histogram_(runtime.get_metrics().get_latency_histogram(
          "client_write_seconds", "Duration of acknowledged writes")),
      written_bytes_counter_(runtime.get_metrics().get_counter("client_written_bytes_total",
                                                               "Bytes of acknowledged writes")),
      storage_breaker_(runtime, "a quorum of storage nodes",
                       [this](Deadline deadline) { return probe_storage(deadline); }),
      all_partitions_window_(runtime, "saturated metadata nodes",
                             options.data_path.congestion_latency, &session.get_saturation()) {}

Task<Result<WriteResult>> FileWriter::write_file(FileHandle handle, uint64_t offset, Buffer data,
                                                 SetIdBits set_id_bits) {
  const TimePoint start_time = runtime_.get_time();
  const Deadline deadline = start_time + get_timeout();
  const Write write{.handle = handle,
                    .offset = offset,
                    .data = std::move(data),
                    .set_id_bits = set_id_bits,
                    .data_deadline = deadline - get_commit_reserve(),
                    .commit_deadline = deadline};

  Result<WriteResult> result = co_await execute_write(write);
  if (result) {
    latency_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
    written_bytes_counter_.Increment(static_cast<double>(write.data.size()));
    co_return result;
  }
  if (result.error().code == ErrorCode::kFileGone) remember_file_gone(handle);
  runtime_.get_metrics()
      .get_counter("client_write_errors_total", "Failed writes",
                   {{"error", std::string(get_error_name(result.error().code))}})
      .Increment();
  co_return result;
}

Duration FileWriter::get_timeout() const {
  return options_.write_timeout - options_.write_timeout / kResponseMarginDivisor;
}

Duration FileWriter::get_commit_reserve() const {
  // If a saturated leader fails, the commit waits in its queue and then in its successor's.
  const Duration queue_duration =
      session_.get_peak_latency() * (session_.get_saturation().is_saturated() ? 2 : 1);
  return std::min(options_.commit_reserve + queue_duration, get_timeout() * 3 / 4);
}

void FileWriter::remember_file_gone(FileHandle handle) {
  if (!options_.remember_file_gone || !gone_handles_.insert(handle).second) return;
  gone_handles_by_age_.push_back(handle);
  if (gone_handles_by_age_.size() > kMaxGoneHandleCount) {
    gone_handles_.erase(gone_handles_by_age_.front());
    gone_handles_by_age_.pop_front();
  }
}

Result<void> FileWriter::check_file_exists(FileHandle handle) const {
  if (!gone_handles_.contains(handle)) return {};
  return make_error(ErrorCode::kFileGone, "generation {} of inode {} has ended", handle.generation,
                    handle.inode_id);
}

Result<void> FileWriter::validate_write(const Write& write) const {
  QFS_RETURN_IF_ERROR(check_file_exists(write.handle));
  if (write.data.size() > kMaxWriteLength) {
    return make_error(ErrorCode::kTooLarge, "write length {} exceeds the limit of {} bytes",
                      write.data.size(), kMaxWriteLength);
  }
  if (write.offset != kAppendOffset && write.offset > kMaxFileSize - write.data.size()) {
    return make_error(ErrorCode::kFileTooLarge, "offset {} plus length {} exceeds the limit of {}",
                      write.offset, write.data.size(), kMaxFileSize);
  }
  if (pending_write_count_ >= options_.max_pending_write_count) {
    return make_error(ErrorCode::kOverloaded, "max_pending_write_count={} writes are in progress",
                      options_.max_pending_write_count);
  }
  return {};
}

Task<Result<WriteResult>> FileWriter::execute_write(const Write& write) {
  QFS_CO_RETURN_IF_ERROR(validate_write(write));
  if (write.data.empty()) {
    co_return WriteResult{.offset = write.offset == kAppendOffset ? 0 : write.offset};
  }
  ++pending_write_count_;
  const absl::Cleanup finish_write = [this] { --pending_write_count_; };

  Partition& partition = get_partition(write.handle);
  for (CircuitBreaker* breaker : {&partition.breaker, &storage_breaker_}) {
    if (breaker->is_open()) QFS_CO_RETURN_IF_ERROR(co_await breaker->admit_write());
  }
  QFS_CO_ASSIGN_OR_RETURN(auto partition_permit,
                          co_await partition.window.acquire_permit(write.data_deadline));
  QFS_CO_ASSIGN_OR_RETURN(auto all_partitions_permit,
                          co_await all_partitions_window_.acquire_permit(write.data_deadline));
  const CommitPermits permits{std::move(partition_permit), std::move(all_partitions_permit)};
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(std::vector<proto::Extent> extents, co_await store_data(write));
    const SegmentId oldest_segment_id =
        std::ranges::min_element(extents, {}, [](const proto::Extent& extent) {
          return get_segment_epoch(extent.segment_id());
        })->segment_id();
    Result<WriteResult> result = co_await commit_extents(write, std::move(extents), permits);
    if (!has_error(result, ErrorCode::kSegmentClosed)) co_return result;
    data_path_.abandon_segments(oldest_segment_id);
    if (runtime_.get_time() >= write.data_deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no time is left to rewrite after: {}",
                           result.error().message);
    }
  }
}

Task<Result<std::vector<proto::Extent>>> FileWriter::store_data(const Write& write) {
  const TimePoint start_time = runtime_.get_time();
  Result<std::vector<proto::Extent>> extents =
      co_await data_path_.write_data(write.data, write.data_deadline);
  record_outcome(storage_breaker_, extents, start_time, write.data_deadline);
  co_return extents;
}

Task<Result<WriteResult>> FileWriter::commit_extents(const Write& write,
                                                     std::vector<proto::Extent> extents,
                                                     const CommitPermits& permits) {
  const InodeId inode_id = write.handle.inode_id;
  QFS_CO_RETURN_IF_ERROR(
      co_await session_.wait_until_settled(get_inode_partition(inode_id), write.data_deadline));
  QFS_CO_RETURN_IF_ERROR(check_file_exists(write.handle));
  const TimePoint start_time = runtime_.get_time();
  // The saturation may have begun after the write.
  const bool is_saturated = session_.get_saturation().is_saturated();
  const Deadline send_deadline =
      is_saturated ? std::min(write.data_deadline, write.commit_deadline - get_commit_reserve())
                   : write.data_deadline;
  if (start_time > send_deadline) {
    co_return make_error(is_saturated ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
                         "the shards of the write to inode {} left less than commit_reserve_ms",
                         inode_id);
  }

  proto::MutationRequest request;
  proto::CommitWrite& commit = *request.mutable_commit_write();
  commit.set_inode_id(inode_id);
  commit.set_generation(write.handle.generation);
  commit.set_is_append(write.offset == kAppendOffset);
  if (!commit.is_append()) commit.set_offset(write.offset);
  commit.set_clears_set_id_bits(write.set_id_bits == SetIdBits::kClear);
  for (proto::Extent& extent : extents) *commit.add_extents() = std::move(extent);

  Result<proto::MutationResponse> response = co_await lock_manager_.send_mutation(
      std::move(request), write.commit_deadline, {.saturated_send_deadline = send_deadline});
  const Duration latency = runtime_.get_time() - start_time;
  permits.partition.record_result(response, latency,
                                  session_.has_refused_requests(get_inode_partition(inode_id)));
  permits.all_partitions.record_result_if_saturated(response, latency);
  record_outcome(get_partition(write.handle).breaker, response, start_time, write.commit_deadline);
  if (!response) co_return Failure(std::move(response.error()));
  co_return WriteResult{response->offset(), response->size(), response->version()};
}

FileWriter::Partition::Partition(FileWriter& writer, PartitionId partition_id)
    : breaker(writer.runtime_, fmt::format("metadata partition {}", partition_id),
              [&writer, partition_id](Deadline deadline) {
                return writer.session_.probe_partition(partition_id, deadline);
              }),
      window(writer.runtime_, fmt::format("metadata partition {}", partition_id),
             writer.options_.data_path.congestion_latency) {}

FileWriter::Partition& FileWriter::get_partition(FileHandle handle) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  return partitions_.try_emplace(partition_id, *this, partition_id).first->second;
}

template <typename T>
void FileWriter::record_outcome(CircuitBreaker& breaker, const Result<T>& result,
                                TimePoint start_time, Deadline deadline) {
  if (result) return breaker.record_success();
  if (!options_.refuse_unreachable_targets || !is_transient_failure(result)) return;
  // A refusal before the deadline shows that the target answers.
  if (has_error(result, ErrorCode::kOverloaded) && runtime_.get_time() < deadline) return;
  breaker.record_failure(result.error(), start_time, deadline);
}

// Stores one byte that is never committed, and that reclamation removes.
Task<Result<void>> FileWriter::probe_storage(Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(
      co_await data_path_.write_data(Buffer::copy_from("p"), deadline, WriteMode::kProbe));
  co_return Result<void>{};
}

}  // namespace quorumfs
