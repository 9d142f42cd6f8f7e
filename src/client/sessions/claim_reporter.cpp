#include "client/sessions/claim_reporter.h"

#include "client/transient_error.h"
#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;
// The result of an update that no repetition by this process can deliver.
constexpr uint64_t kRefusedSequence = UINT64_MAX;

}  // namespace

FileClaim ClaimReporter::claim_file(FileHandle handle) {
  const auto [partition, is_new] = partitions_.try_emplace(get_inode_partition(handle.inode_id));
  if (is_new) scope_.spawn(report_claims(partition->first));
  OpenFile& file = partition->second.files[handle];
  FileClaim claim = file.claim.lock();
  if (!claim) {
    file.claim = claim = std::make_shared<FileHandle>(handle);
    if (!std::exchange(file.is_inherited, false)) file.open_time = runtime_.get_time();
  }
  return claim;
}

Task<bool> ClaimReporter::release_claims(Deadline deadline) {
  claims_released_.set();
  return scope_.join(deadline);
}

bool ClaimReporter::is_quiescent() const {
  return std::ranges::none_of(partitions_,
                              [](const auto& entry) { return entry.second.is_updating; });
}

void ClaimReporter::resume_reports() {
  for (auto& [partition_id, partition] : partitions_) {
    for (auto& [handle, file] : partition.files) file.is_inherited = true;
    scope_.spawn(report_claims(partition_id));
  }
}

void ClaimReporter::collect_changes(OpenFiles& files, proto::UpdateClaimsRequest& request) const {
  const TimePoint latest_open_time = runtime_.get_time() - kClaimInterval;
  request.clear_changes();
  for (auto entry = files.begin();
       entry != files.end() && std::cmp_less(request.changes_size(), kMaxPageLength);) {
    auto& [handle, file] = *entry;
    const bool is_open = !file.claim.expired() && !claims_released_.is_set();
    if (file.is_reported ? !is_open : is_open && file.open_time <= latest_open_time) {
      proto::ClaimChange& change = *request.add_changes();
      change.set_inode_id(handle.inode_id);
      change.set_generation(handle.generation);
      change.set_is_claimed(is_open);
      file.is_reported = is_open;
    }
    entry = is_open ? std::next(entry) : files.erase(entry);
  }
}

Task<uint64_t> ClaimReporter::deliver_update(PartitionId partition_id,
                                             proto::UpdateClaimsRequest request) {
  while (true) {
    const Result<proto::UpdateClaimsResponse> response = co_await session_.send_renewal(
        partition_id, kUpdateClaims, request, runtime_.get_time() + kRequestTimeout);
    if (response) co_return response->sequence();
    if (is_client_refusal(response.error())) co_return kRefusedSequence;
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
}

Task<void> ClaimReporter::report_claims(PartitionId partition_id) {
  Partition& partition = partitions_.at(partition_id);
  OpenFiles& files = partition.files;
  proto::UpdateClaimsRequest request;
  request.set_holder_id(partition.holder_id);
  request.set_sequence(partition.sequence);
  uint64_t registration_id = 0;
  while (true) {
    const TimePoint now = runtime_.get_time();
    partition.is_updating = true;
    collect_changes(files, request);
    if (!request.changes().empty()) {
      if (request.sequence() == 0) {
        request.set_holder_id(runtime_.get_random() | 1);
        session_set_.keep_claims(partition_id, request.holder_id());
      }
      request.set_sequence(request.sequence() + 1);
    }
    const uint64_t checked_id =
        std::exchange(registration_id, session_set_.get_registration_id(partition_id));
    if (!request.changes().empty() || (request.sequence() != 0 && checked_id != registration_id)) {
      const uint64_t sequence = co_await deliver_update(partition_id, request);
      if (sequence != request.sequence()) {
        // The last claim was released, the claims have expired, or the partition was restored.
        for (auto& [handle, file] : files) file.is_reported = false;
        request.clear_sequence();
        session_set_.keep_claims(partition_id, 0);
        if (sequence != kRefusedSequence) continue;
        // A successor with another key or program reports the open files again.
        request.clear_changes();
      }
    }
    if (files.empty()) break;
    if (std::cmp_equal(request.changes_size(), kMaxPageLength)) continue;
    partition.holder_id = request.holder_id();
    partition.sequence = request.sequence();
    partition.is_updating = false;
    // The tasks of all partitions wake at the same time.
    co_await claims_released_.wait(now + kClaimInterval - now.time_since_epoch() % kClaimInterval);
  }
  session_set_.keep_claims(partition_id, 0);
  partitions_.erase(partition_id);
}

}  // namespace quorumfs
