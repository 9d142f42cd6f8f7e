#include "client/file_writer.h"

#include "client/data/pause_detector.h"
#include "common/end_of_file_offset.h"
#include "common/stripe_geometry.h"
#include "protocol/file_extent.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

// A leader's queue is shorter than a storage node's, because after an election the next leader must
// execute it again before the same deadlines.
constexpr int kCommitLatencyDivisor = 3;
// How often a write stores its parts, if their segments are closed before the commit.
constexpr int kMaxPartAttemptCount = 3;
// How long a write that a partition's circuit breaker refuses waits for the state of its file.
constexpr Duration kRefusalQueryTimeout = 150ms;
// The same for a query that no write waits for.
constexpr Duration kBackgroundQueryTimeout = 2s;

// Returns what a commit counts for in its partition's window. The storage window suffices to limit
// those of large writes, whose latency is mostly the wait behind shards on the client's link.
uint64_t get_commit_bytes(size_t write_length) {
  return write_length <= WriteWindow::kAllowanceBytes ? WriteWindow::kAllowanceBytes / 3 : 1;
}

bool is_refusal(ErrorCode code) {
  return code == ErrorCode::kOverloaded || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kNoSpace || code == ErrorCode::kQuotaExceeded;
}

SegmentId get_oldest_segment_id(const std::vector<proto::Extent>& extents) {
  return std::ranges::min_element(
             extents, {},
             [](const proto::Extent& extent) { return get_segment_epoch(extent.segment_id()); })
      ->segment_id();
}

// The file_offset of each list's extents starts at 0.
void append_extents(std::vector<proto::Extent>& extents, std::vector<proto::Extent> next_extents) {
  const uint64_t length =
      extents.empty() ? 0 : extents.back().file_offset() + extents.back().length();
  for (proto::Extent& extent : next_extents) {
    extent.set_file_offset(length + extent.file_offset());
    extents.push_back(std::move(extent));
  }
}

}  // namespace

FileWriter::FileWriter(Runtime& runtime, MetadataSession& session, DataPath& data_path,
                       LockManager& lock_manager, OutageDetector& outage_detector,
                       const ClientOptions& options)
    : runtime_(runtime),
      session_(session),
      data_path_(data_path),
      lock_manager_(lock_manager),
      outage_detector_(outage_detector),
      options_(options),
      latency_histogram_(runtime.get_metrics().get_latency_histogram(
          "client_write_seconds", "Duration of acknowledged writes")),
      written_bytes_counter_(runtime.get_metrics().get_counter("client_written_bytes_total",
                                                               "Bytes of acknowledged writes")),
      pending_write_slots_(options.max_pending_write_count),
      storage_(runtime, options, "a quorum of storage nodes",
               std::bind_front(&FileWriter::probe_storage, this), options.write_timeout / 2,
               /*max_backoff=*/options.write_timeout) {}

FileWriter::Target::Target(Runtime& runtime, const ClientOptions& options, std::string name,
                           ReachabilityMonitor::Probe probe, Duration probe_timeout,
                           Duration max_backoff)
    : reachability(runtime, std::move(name), std::move(probe), probe_timeout),
      window(runtime, options.data_path.congestion_latency / kCommitLatencyDivisor,
             options.data_path.write_buffer_bytes, max_backoff),
      background_query(runtime) {}

Task<Result<WriteResult>> FileWriter::write_file(FileHandle handle, uint64_t offset, Buffer data,
                                                 WriteOptions write_options) {
  const TimePoint start_time = runtime_.get_time();
  Write write{
      .handle = handle, .offset = offset, .data = std::move(data), .options = write_options};
  start_timeout(write);

  const size_t part_length = write_options.part_length;
  Result<WriteResult> result =
      co_await (write.data.size() > part_length ? execute_in_parts(write, part_length)
                                                : execute_write(write));
  if (result) {
    latency_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
    written_bytes_counter_.Increment(static_cast<double>(write.data.size()));
    co_return result;
  }
  if (result.error().code == ErrorCode::kFileGone) gone_files_.record_file_gone(handle);
  runtime_.get_metrics()
      .get_counter("client_write_errors_total", "Failed writes",
                   {{"error", std::string(get_error_name(result.error().code))}})
      .Increment();
  co_return result;
}

void FileWriter::start_timeout(Write& write) const {
  const TimePoint now = runtime_.get_time();
  write.commit_deadline = now + get_commit_timeout(options_.write_timeout);
  write.data_deadline = now + get_shard_timeout(options_.write_timeout, options_.commit_reserve);
  data_path_.get_pause_detector().monitor_until(write.commit_deadline);
}

Task<Result<WriteResult>> FileWriter::execute_in_parts(const Write& write, size_t part_length) {
  QFS_CO_RETURN_IF_ERROR(validate_write(write));
  for (int attempt = 1;; ++attempt) {
    std::vector<proto::Extent> stored_extents;
    Result<WriteResult> result;
    for (size_t begin = 0; result && begin < write.data.size(); begin += part_length) {
      Write part = write;
      part.data = write.data.get_slice(begin, std::min(part_length, write.data.size() - begin));
      part.stored_extents = &stored_extents;
      part.is_last_part = begin + part_length >= write.data.size();
      start_timeout(part);
      result = co_await execute_write(part);
    }
    if (!has_error(result, ErrorCode::kSegmentClosed) || attempt == kMaxPartAttemptCount) {
      co_return result;
    }
  }
}

Result<void> FileWriter::validate_write(const Write& write) const {
  if (options_.remember_file_gone) QFS_RETURN_IF_ERROR(gone_files_.check_not_gone(write.handle));
  if (write.data.size() > kMaxWriteLength) {
    return make_error(ErrorCode::kTooLarge, "write length {} exceeds the limit of {} bytes",
                      write.data.size(), kMaxWriteLength);
  }
  if (write.offset < kEndOfFileOffsetFlag && write.offset > kMaxFileSize - write.data.size()) {
    return make_error(ErrorCode::kFileTooLarge, "offset {} plus length {} exceeds the limit of {}",
                      write.offset, write.data.size(), kMaxFileSize);
  }
  return {};
}

Task<Result<WriteResult>> FileWriter::execute_write(Write& write) {
  QFS_CO_RETURN_IF_ERROR(validate_write(write));
  if (write.data.empty()) {
    co_return WriteResult{.offset = write.offset == kAppendOffset ? 0 : write.offset};
  }
  Target& partition = get_partition(write.handle);
  if (partition.reachability.is_unreachable()) {
    QFS_CO_RETURN_IF_ERROR(co_await admit_to_unreachable_partition(write));
  }
  GoneFileTable::UncheckedWrite unchecked_write{.handle = write.handle};
  gone_files_.add_write(unchecked_write);

  Result<WriteResult> result = co_await store_and_commit(write);

  // A refusal invites a retry, so kFileGone takes precedence whenever the partition answers.
  if (!result && !partition.reachability.is_unreachable() && is_refusal(result.error().code)) {
    const TimePoint start_time = runtime_.get_time();
    const Result<void> query_result =
        co_await gone_files_.query_generation(unchecked_write, write.commit_deadline);
    // An overload delays the query too, which does not make the partition unreachable.
    if (!has_error(result, ErrorCode::kOverloaded))
      record_outcome(partition, query_result, start_time, write.commit_deadline);
  }
  if (!result && !has_error(result, ErrorCode::kOutcomeUnknown))
    QFS_CO_RETURN_IF_ERROR(gone_files_.check_not_gone(write.handle));
  co_return result;
}

Task<void> FileWriter::query_unreachable_partition(FileHandle handle, Deadline deadline) {
  GoneFileTable::UncheckedWrite unchecked_write{.handle = handle};
  gone_files_.add_write(unchecked_write);
  const TimePoint start_time = runtime_.get_time();
  const Result<void> result = co_await gone_files_.query_generation(unchecked_write, deadline);
  get_partition(handle).was_last_query_fast =
      result && runtime_.get_time() <= start_time + kRefusalQueryTimeout;
}

// A partition that is too slow for commits may still acknowledge deletions and answer queries. A
// write that directly follows a refusal may have been queued behind it, so it waits only for a fast
// query.
Task<Result<void>> FileWriter::admit_to_unreachable_partition(const Write& write) {
  const FileHandle handle = write.handle;
  Target& partition = get_partition(handle);
  const TimePoint now = runtime_.get_time();
  if (!partition.reachability.has_recent_refusal()) {
    partition.background_query.cancel_all();
    co_await query_unreachable_partition(handle, write.data_deadline);
  } else if (partition.was_last_query_fast) {
    co_await query_unreachable_partition(handle, now + kRefusalQueryTimeout);
  } else if (partition.background_query.get_task_count() == 0) {
    partition.background_query.spawn(
        query_unreachable_partition(handle, now + kBackgroundQueryTimeout));
  }
  const Result<void> admission = co_await partition.reachability.admit_write();
  QFS_CO_RETURN_IF_ERROR(gone_files_.check_not_gone(handle));
  co_return admission;
}

Task<Result<WriteResult>> FileWriter::store_and_commit(Write& write) {
  QFS_CO_RETURN_IF_ERROR(quota_refusals_.check_not_refused(write.handle, runtime_.get_time()));
  const auto pending_slot = pending_write_slots_.try_acquire();
  if (!pending_slot) {
    co_return make_error(ErrorCode::kOverloaded,
                         "max_pending_write_count={} writes are in progress",
                         options_.max_pending_write_count);
  }
  WriteWindow& window = get_partition(write.handle).window;
  while (true) {
    WriteWindow::Permit permit(window, get_commit_bytes(write.data.size()));
    // No shards are stored for a commit that the partition would refuse. But a write that waited
    // for the storage window with this permit would block the commits of stored ones.
    if (window.has_late_writes() && !storage_.window.has_late_writes()) {
      QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(write.data_deadline));
      permit.suspend_measurement();
    }
    Result<std::vector<proto::Extent>> extents = co_await store_data(write);
    if (!extents) co_return Failure(std::move(extents.error()));
    if (write.stored_extents != nullptr) {
      append_extents(*write.stored_extents, std::move(*extents));
      if (!write.is_last_part) co_return WriteResult{};
      extents = *write.stored_extents;
      // After a pause of this process, the check behind an open `commit_gate` is too old.
      if (runtime_.get_time() < write.commit_deadline) start_timeout(write);
    }
    if (write.options.commit_gate != nullptr &&
        !co_await write.options.commit_gate->wait(write.data_deadline)) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the write still waits for an earlier write, a lock or mapped pages");
    }
    ChangeGuard guard;
    if (const LockManager::ChangeCheck& check = lock_manager_.get_change_check()) {
      QFS_CO_ASSIGN_OR_RETURN(guard, co_await check(get_inode_partition(write.handle.inode_id),
                                                    write.data_deadline, write.commit_deadline));
    }

    QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(write.data_deadline));
    const SegmentId oldest_segment_id = get_oldest_segment_id(*extents);
    Result<WriteResult> result = co_await commit_extents(write, std::move(*extents));
    if (result) permit.record_success();
    if (!has_error(result, ErrorCode::kSegmentClosed)) co_return result;
    data_path_.abandon_segments(oldest_segment_id);
    if (write.stored_extents != nullptr) co_return result;
  }
}

Task<Result<std::vector<proto::Extent>>> FileWriter::store_data(const Write& write) {
  QFS_CO_RETURN_IF_ERROR(co_await storage_.reachability.admit_write());
  WriteWindow::Permit permit(storage_.window, write.data.size() * kShardCount / kDataShardCount +
                                                  WriteWindow::kRequestBytes);
  QFS_CO_RETURN_IF_ERROR(co_await permit.wait_for_admission(write.data_deadline));
  const TimePoint start_time = runtime_.get_time();
  // A part needs no reserve for a commit, but its refusal needs time for a query.
  const Deadline busy_deadline =
      write.stored_extents != nullptr ? write.commit_deadline - kRefusalQueryTimeout : Deadline();
  auto extents = co_await data_path_.write_data(write.data, write.data_deadline, WriteMode::kQuorum,
                                                busy_deadline);
  record_outcome(storage_, extents, start_time, std::max(write.data_deadline, busy_deadline));
  storage_.window.set_target_latency(compute_storage_target_latency());
  if (!extents) co_return extents;
  permit.record_success();
  shard_round_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
  co_return extents;
}

Task<Result<WriteResult>> FileWriter::commit_extents(const Write& write,
                                                     std::vector<proto::Extent> extents) {
  proto::MutationRequest request;
  proto::CommitWrite& commit = *request.mutable_commit_write();
  commit.set_inode_id(write.handle.inode_id);
  commit.set_generation(write.handle.generation);
  commit.set_is_append(write.offset >= kEndOfFileOffsetFlag);
  if (write.offset != kAppendOffset) commit.set_offset(write.offset);
  commit.set_clears_set_id_bits(write.options.set_id_bits != SetIdBits::kKeep);
  commit.set_clears_set_group_id_bit(write.options.set_id_bits == SetIdBits::kClearAsNonMember);
  for (proto::Extent& extent : extents) *commit.add_extents() = std::move(extent);
  if (std::vector<FileExtent>* written_extents = write.options.written_extents) {
    written_extents->clear();
    uint64_t offset = write.offset;
    for (const proto::Extent& extent : commit.extents()) {
      written_extents->emplace_back(FileExtent::from_proto(extent)).file_offset = offset;
      offset += extent.length();
    }
  }
  if (write.options.expected_extents != nullptr) {
    commit.set_is_conditional(true);
    for (const FileExtent& extent : *write.options.expected_extents) {
      extent.copy_to_proto(*commit.add_expected_extents());
    }
  }

  const TimePoint start_time = runtime_.get_time();
  Result<proto::MutationResponse> response = co_await lock_manager_.send_mutation(
      std::move(request), write.commit_deadline,
      {.send_deadline = write.data_deadline,
       .settlement_deadline = write.options.settlement_deadline});
  record_outcome(get_partition(write.handle), response, start_time, write.commit_deadline);
  if (has_error(response, ErrorCode::kQuotaExceeded)) {
    quota_refusals_.record_refusal(write.handle, response.error(), runtime_.get_time());
  }
  if (!response) co_return Failure(std::move(response.error()));
  commit_round_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
  co_return WriteResult{response->offset(), response->size(), response->version()};
}

// Long queues make large batches, which raises the capacity. Once writes are refused anyway, short
// ones keep the slowest nodes within the deadline. A delay that all nodes have is not shortened.
Duration FileWriter::compute_storage_target_latency() const {
  const Duration max_latency = options_.data_path.congestion_latency;
  if (!storage_.window.has_late_writes()) return max_latency;
  return std::min(max_latency, max_latency / 2 + data_path_.get_first_shard_latency());
}

FileWriter::Target& FileWriter::get_partition(FileHandle handle) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  const auto found = partitions_.find(partition_id);
  if (found != partitions_.end()) return found->second;
  return partitions_
      .try_emplace(partition_id, runtime_, options_,
                   fmt::format("metadata partition {}", partition_id),
                   std::bind_front(&FileWriter::probe_partition, this, partition_id),
                   options_.write_timeout, /*max_backoff=*/0s)
      .first->second;
}

template <typename T>
void FileWriter::record_outcome(Target& target, const Result<T>& result, TimePoint start_time,
                                Deadline deadline) {
  if (result) {
    target.reachability.record_response();
  } else if (options_.refuse_unreachable_targets && is_transient_failure(result) &&
             !has_error(result, ErrorCode::kOverloaded) &&
             !data_path_.get_pause_detector().was_paused_since(start_time)) {
    target.reachability.record_failure(result.error(), start_time, deadline);
  }
}

Task<Result<void>> FileWriter::probe_partition(PartitionId partition_id, Deadline deadline) {
  outage_detector_.monitor_until(deadline);
  return session_.probe_partition(partition_id, deadline);
}

// Stores one byte that is never committed, and that reclamation removes.
Task<Result<void>> FileWriter::probe_storage(Deadline deadline) {
  outage_detector_.monitor_until(deadline);
  QFS_CO_RETURN_IF_ERROR(co_await data_path_.write_data(Buffer::copy_from("p"), deadline));
  co_return Result<void>{};
}

}  // namespace quorumfs
