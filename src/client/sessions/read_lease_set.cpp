#include "client/sessions/read_lease_set.h"

#include "protocol/session_methods.h"

namespace quorumfs {
namespace {

// A kernel's entry cannot be invalidated without blocking, so a recall waits for its timeout.
constexpr Duration kKernelTimeout = 20ms;
// The kernel starts that timeout when the caller is next scheduled, and rounds it up to its ticks.
constexpr Duration kKernelTimeoutMargin = 80ms;
// After a recall has waited for the kernel, nothing is pinned for this long, so that the further
// recalls of `rm -r` do not wait.
constexpr Duration kPinBackoff = 2s;
// A slower renewal has waited for an election or a lock, which says nothing about the network.
constexpr Duration kMaxRenewalLatency = 200ms;
// A sample of the reference clock may take this much longer than a renewal.
constexpr Duration kSampleLatencyMargin = 5ms;

Duration get_usable_duration(Duration duration) {
  return duration - duration / kLeaseMarginDivisor;
}

}  // namespace

ReadLeaseSet::ReadLeaseSet(RpcClient& rpc_client, SessionSet& session_set,
                           const ClusterView& cluster_view, const uint64_t& client_id,
                           bool pins_directories, InvalidationHandler invalidate)
    : runtime_(rpc_client.get_runtime()),
      session_set_(session_set),
      client_id_(client_id),
      pins_directories_(pins_directories),
      invalidate_(std::move(invalidate)),
      reference_clock_(rpc_client, cluster_view, client_id),
      tasks_(runtime_) {
  session_set_.set_recall_handler(std::bind_front(&ReadLeaseSet::handle_recalls, this));
}

ReadLeaseSet::Ticket ReadLeaseSet::prepare_request(PartitionId partition_id,
                                                   proto::ReadLeaseRequest& request) {
  const Session& session = sessions_[partition_id];
  request.set_client_id(client_id_);
  request.set_session_id(session.session_id);
  request.set_released_count(session.released_count);
  return {runtime_.get_time(), session.session_id, allocate_event_index(),
          reference_clock_.get_lower_bound()};
}

bool ReadLeaseSet::record_response(Ticket ticket, const proto::ReadLeaseStatus& status) {
  if (status.session_id() == 0 || is_stopped_) return false;
  Session& session = sessions_[status.partition_id()];
  if (status.session_id() != session.session_id) {
    // The response may be older than the one that started the current session.
    if (ticket.session_id != session.session_id) return false;
    session = {.session_id = status.session_id()};
    invalidate_(status.partition_id(), std::nullopt);
  }
  handle_recalls(status);
  if (ticket.event_index > session.renewal_index) {
    const Duration duration = get_usable_duration(status.directory_duration_ms() * 1ms);
    session.expiry_time = ticket.time + duration;
    session.reference_expiry_time = {ticket.reference_time.clock_id,
                                     ticket.reference_time.time + duration};
    session.renewal_index = ticket.event_index;
    session.renewal_time = ticket.time;
  }
  renewal_latency_.record_sample(std::min(runtime_.get_time() - ticket.time, kMaxRenewalLatency));
  // Otherwise a recall has overtaken the response, and may be that of its grants.
  return status.recall_count() == session.recall_count;
}

TimePoint ReadLeaseSet::get_expiry_time(PartitionId partition_id, EventIndex start_index) const {
  const auto found = sessions_.find(partition_id);
  if (found == sessions_.end()) return {};
  const Session& session = found->second;
  if (session.renewal_index > start_index) return session.expiry_time;
  const auto get_sampled_expiry_time = [&](EventIndex index) {
    return reference_clock_.convert_to_local_time(session.reference_expiry_time, index);
  };
  TimePoint expiry_time = get_sampled_expiry_time(start_index);
  if (pins_directories_) {
    // The kernel could have cached the directory for as long, but each change of an entry ends
    // that.
    expiry_time = std::max({expiry_time, session.renewal_time + kKernelTimeout,
                            std::min(get_sampled_expiry_time(kUnconfirmed),
                                     reference_clock_.get_sample_time() + kKernelTimeout)});
  }
  return std::min(session.expiry_time, expiry_time);
}

Task<void> ReadLeaseSet::confirm_leases(EventIndex start_index) {
  return reference_clock_.wait_for_sample(
      start_index, renewal_latency_.get_upper_bound() + kSampleLatencyMargin);
}

TimePoint ReadLeaseSet::pin_directory(InodeId directory_id, TimePoint expiry_time) {
  const TimePoint now = runtime_.get_time();
  if (now < pin_backoff_end_time_ || expiry_time <= now) return {};
  if (now >= next_pin_sweep_time_) {
    next_pin_sweep_time_ = now + kPinBackoff;
    absl::erase_if(pin_end_times_, [now](const auto& entry) { return entry.second <= now; });
  }
  pin_end_times_[directory_id] = now + kKernelTimeout + kKernelTimeoutMargin;
  return std::min(expiry_time, now + kKernelTimeout);
}

void ReadLeaseSet::release_leases() {
  is_stopped_ = true;
  for (auto& [partition_id, session] : std::exchange(sessions_, {})) {
    session.released_count = kAllRecalls;
    if (session.expiry_time > runtime_.get_time()) send_release(partition_id, session);
  }
}

void ReadLeaseSet::handle_recalls(const proto::ReadLeaseStatus& status) {
  Session& session = sessions_[status.partition_id()];
  if (status.session_id() != session.session_id || status.recall_count() <= session.recall_count) {
    return;
  }
  const TimePoint now = runtime_.get_time();
  uint64_t recall_index = status.recall_count() - status.recalled_inode_ids_size();
  for (const InodeId inode_id : status.recalled_inode_ids()) {
    if (recall_index++ < session.recall_count) continue;
    invalidate_(status.partition_id(), inode_id);
    const auto pin = pin_end_times_.find(inode_id);
    if (pin == pin_end_times_.end() || pin->second <= now) continue;
    session.release_time = std::max(session.release_time, pin->second);
    pin_backoff_end_time_ = now + kPinBackoff;
  }
  session.recall_count = status.recall_count();
  tasks_.spawn(release_after_pins(status.partition_id(), session.session_id, session.recall_count,
                                  session.release_time));
}

Task<void> ReadLeaseSet::release_after_pins(PartitionId partition_id, uint64_t session_id,
                                            uint64_t released_count, TimePoint release_time) {
  if (release_time > runtime_.get_time()) co_await runtime_.sleep_until(release_time);
  if (Session& session = sessions_[partition_id]; session.session_id == session_id) {
    session.released_count = std::max(session.released_count, released_count);
    send_release(partition_id, session);
  }
}

void ReadLeaseSet::send_release(PartitionId partition_id, const Session& session) {
  proto::ReadLeaseRequest request;
  request.set_session_id(session.session_id);
  request.set_released_count(session.released_count);
  session_set_.release_leases(partition_id, request);
}

}  // namespace quorumfs
