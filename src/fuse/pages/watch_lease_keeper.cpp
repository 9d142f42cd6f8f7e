#include "fuse/pages/watch_lease_keeper.h"

#include <absl/cleanup/cleanup.h>

#include "client/sessions/session_set.h"
#include "client/transient_error.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// Until a leader has reported its own.
constexpr Duration kDefaultWatchTimeout = 300ms;
// A lease expires one interval before the watch timeout, and after no fewer than this many.
constexpr Duration kCheckInterval = 75ms;
constexpr uint64_t kMinLeaseIntervalCount = 3;
// In intervals. A file can become eligible for the PauseGuard without an event.
constexpr uint64_t kGuardUpdatePeriod = 4;
// The caller of lseek(2) may take this long to run after its reply.
constexpr Duration kMaxSeekDuration = 5s;
// It exceeds one attempt of a read.
constexpr Duration kMaxAsynchronousReadDuration = 30s;
// A restoration that takes longer continues without its slot.
constexpr Duration kRestorationSlotTimeout = 200ms;

}  // namespace

WatchLeaseKeeper::PartitionState::PartitionState(Runtime& runtime)
    : watch_timeout(kDefaultWatchTimeout), heartbeats(runtime) {}

WatchLeaseKeeper::WatchLeaseKeeper(MountContext& context)
    : context_(context),
      checks_(context.client.get_runtime()),
      expirations_(context.client.get_runtime()) {}

void WatchLeaseKeeper::add_lease(FileHandle handle, WatchLease& lease) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  const auto [partition, is_new] =
      partitions_.try_emplace(partition_id, context_.client.get_runtime());
  partition->second.leases[handle] = &lease;
  // Its response has the watch timeout.
  if (is_new) partition->second.heartbeats.spawn(send_heartbeat(partition_id));
  record_registration(handle);
  if (checks_.get_task_count() > 0) return;
  pause_guard_ = &context_.session.get_pause_guard();
  pause_guard_->set_expiry_handler([this] { handle_guard_expiry(); });
  extend_guard_deadline();
  checks_.spawn(run_checks());
}

void WatchLeaseKeeper::remove_lease(FileHandle handle) {
  auto& leases = partitions_.at(get_inode_partition(handle.inode_id)).leases;
  remove_from_pause_guard(handle, *leases.extract(handle).mapped());
  if (const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle))
    node->mapping.accesses.set_reads_suspended(false);
}

void WatchLeaseKeeper::record_registration(FileHandle handle) {
  const PartitionId partition_id = get_inode_partition(handle.inode_id);
  PartitionState& partition = partitions_.at(partition_id);
  WatchLease& lease = *partition.leases.at(handle);
  lease.registration_id = context_.client.get_session_set().get_registration_id(partition_id);
  lease.confirmed_interval = interval_count_;
  partition.is_uniform &= lease.registration_id == partition.registration_id;
}

Duration WatchLeaseKeeper::get_watch_timeout(FileHandle handle) const {
  return partitions_.at(get_inode_partition(handle.inode_id)).watch_timeout;
}

Task<Result<uint64_t>> WatchLeaseKeeper::fetch_registration_id(PartitionId partition_id) {
  QFS_CO_ASSIGN_OR_RETURN(const SessionConfirmation confirmation,
                          co_await context_.client.get_session_set().confirm_session(partition_id));
  if (!confirmation.is_read_only) co_return confirmation.registration_id;
  co_return make_error(ErrorCode::kUnavailable, "partition {} is read-only", partition_id);
}

Task<void> WatchLeaseKeeper::run_checks() {
  do {
    co_await context_.client.get_runtime().sleep_for(kCheckInterval);
    ++interval_count_;
    extend_guard_deadline();
    pause_guard_->check_expiry();
    if (context_.lifecycle.is_handing_over || interval_count_ % kGuardUpdatePeriod == 0)
      update_pause_guards(/*includes_guarded_files=*/context_.lifecycle.is_handing_over);
    for (auto& [partition_id, partition] : partitions_) check_partition(partition_id, partition);
  } while (!context_.lifecycle.is_stopping &&
           std::ranges::any_of(partitions_,
                               [](const auto& entry) { return !entry.second.leases.empty(); }));
}

void WatchLeaseKeeper::extend_guard_deadline() {
  Duration timeout = Duration::max();
  for (const auto& [partition_id, partition] : partitions_) {
    if (!partition.leases.empty()) timeout = std::min(timeout, partition.watch_timeout);
  }
  if (timeout == Duration::max()) return;
  pause_guard_->extend_deadline(std::max(timeout, kDefaultWatchTimeout) - kCheckInterval);
}

void WatchLeaseKeeper::update_pause_guards(bool includes_guarded_files) {
  for (const auto& [partition_id, partition] : partitions_) {
    for (const auto& [handle, lease] : partition.leases) {
      if (includes_guarded_files || !lease->guard_slot_index) update_pause_guard(handle);
    }
  }
}

void WatchLeaseKeeper::handle_guard_expiry() {
  for (const auto& [partition_id, partition] : partitions_) {
    for (const auto& [handle, lease] : partition.leases) {
      if (!lease->guard_slot_index || !pause_guard_->is_size_stored(*lease->guard_slot_index))
        continue;
      // Otherwise the watchdog would store the size again, and cause another call.
      extend_guard_deadline();
      update_pause_guard(handle);
    }
  }
}

void WatchLeaseKeeper::update_pause_guard(FileHandle handle) {
  WatchLease& lease = *partitions_.at(get_inode_partition(handle.inode_id)).leases.at(handle);
  remove_from_pause_guard(handle, lease);
  const std::shared_ptr<MountNode> node = find_protected_node(handle);
  // Only this process can make the kernel drop pages without the risk of waiting for itself.
  if (!node || context_.lifecycle.is_handing_over ||
      node->mapping.accesses.may_have_pages({0, UINT64_MAX}))
    return;
  const KernelAttributes& attributes = node->kernel_attributes;
  // The watchdog's notification can be late, which must not move a write.
  if (node->writer_count > 0 || context_.get_time() < attributes.get_seek_time() + kMaxSeekDuration)
    return;
  lease.guard_slot_index = pause_guard_->add_size(node->node_id, attributes.get_inflated_size());
}

void WatchLeaseKeeper::remove_from_pause_guard(FileHandle handle, WatchLease& lease) {
  const std::optional<PauseGuard::SlotIndex> index = std::exchange(lease.guard_slot_index, {});
  if (!index || pause_guard_ == nullptr) return;
  const std::optional<uint64_t> size = pause_guard_->remove_size(*index);
  const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
  if (!size || !node) return;
  node->kernel_attributes.record_size_inflation(*size);
  expire_lease(*node, lease);
}

void WatchLeaseKeeper::expire_lease(MountNode& node, WatchLease& lease) {
  if (!std::exchange(lease.is_expired, true)) lease.expiry_time = context_.get_time();
  node.mapping.accesses.set_reads_suspended(true);
  partitions_.at(get_inode_partition(node.handle.inode_id)).is_uniform = false;
}

std::shared_ptr<MountNode> WatchLeaseKeeper::find_protected_node(FileHandle handle) const {
  std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
  if (!node || node->open_count == 0 || node->mapping.has_final_pages) return nullptr;
  // Each failover would otherwise stop a program on all machines, and make them read it again.
  if (node->writer_count == 0 && node->mapping.accesses.has_program_pages()) return nullptr;
  // The kernel would also drop the pages that such a read has pinned, and lose its data.
  const std::optional<TimePoint> read_time = context_.reads.last_asynchronous_time;
  if (read_time && context_.get_time() < *read_time + kMaxAsynchronousReadDuration &&
      context_.writable_mapping_node_ids.contains(node->node_id) &&
      !node->mapping.accesses.get_cached_pages().empty()) {
    return nullptr;
  }
  return node;
}

void WatchLeaseKeeper::check_partition(PartitionId partition_id, PartitionState& partition) {
  const auto needs_heartbeat = [this](const auto& entry) {
    if (entry.second->is_expired || find_protected_node(entry.first)) return true;
    // The merges of its page writes depend on `renewal_time`.
    const std::shared_ptr<MountNode> node = context_.nodes.find_node(entry.first);
    return node && context_.writable_mapping_node_ids.contains(node->node_id);
  };
  if (!std::ranges::any_of(partition.leases, needs_heartbeat)) {
    partition.confirmed_interval = partition.registering_interval = interval_count_;
    partition.response_interval = interval_count_;
    return;
  }
  // If the leader has dropped the watches, its response starts their registration.
  if (partition.heartbeats.get_task_count() < kMinLeaseIntervalCount)
    partition.heartbeats.spawn(send_heartbeat(partition_id));
  update_leases(partition);
}

void WatchLeaseKeeper::update_leases(PartitionState& partition) {
  const auto is_current = [&](uint64_t confirmed_interval) {
    return interval_count_ - confirmed_interval + 1 <
           std::max<uint64_t>(partition.watch_timeout / kCheckInterval, kMinLeaseIntervalCount + 1);
  };
  if (partition.is_uniform && is_current(partition.confirmed_interval)) return;
  partition.is_uniform = true;
  for (const auto& [handle, lease] : partition.leases) {
    const bool is_registered = lease->registration_id == partition.registration_id;
    bool is_renewed =
        is_current(is_registered ? partition.confirmed_interval : partition.registering_interval);
    // Otherwise page faults would wait for as long as the link is slow.
    if (!is_renewed && is_current(partition.response_interval)) {
      const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
      is_renewed = node && node->mapping.accesses.may_have_pages({0, UINT64_MAX});
    }
    const bool is_confirmed = is_registered && is_renewed &&
                              (!lease->is_expired || partition.send_time >= lease->expiry_time);
    partition.is_uniform &= is_confirmed;
    if (is_confirmed && std::exchange(lease->is_expired, false)) {
      if (const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle)) {
        node->mapping.accesses.set_reads_suspended(false);
        if (node->kernel_attributes.is_size_inflated() &&
            queued_restorations_.insert(handle).second) {
          expirations_.spawn(restore_kernel_size(handle, node->writer_count > 0
                                                             ? writer_restoration_slots_
                                                             : reader_restoration_slots_));
        }
      }
    }
    if (is_renewed || is_current(lease->confirmed_interval) || context_.lifecycle.is_handing_over ||
        context_.lifecycle.is_stopping) {
      continue;
    }
    const std::shared_ptr<MountNode> node = find_protected_node(handle);
    if (!node) continue;
    expire_lease(*node, *lease);
    // A request that has reached the cluster can have restored the size.
    if ((!node->mapping.accesses.get_cached_pages().empty() ||
         node->kernel_attributes.needs_size_inflation()) &&
        expiring_node_ids_.insert(node->node_id).second) {
      expirations_.spawn(expire_kernel_state(node));
    }
  }
}

Task<void> WatchLeaseKeeper::send_heartbeat(PartitionId partition_id) {
  PartitionState& partition = partitions_.at(partition_id);
  const TimePoint send_time = context_.get_time();
  const uint64_t send_interval = interval_count_;
  const auto response = co_await context_.client.get_session_set().confirm_session(partition_id);
  if (response && response->is_read_only) {
    // No file can change, and the first term that accepts changes starts with a new registration.
    partition.send_time = send_time;
    partition.confirmed_interval = partition.registering_interval = interval_count_;
    partition.response_interval = interval_count_;
    partition.is_uniform = false;
    for (const auto& [handle, lease] : partition.leases)
      lease->registration_id = partition.registration_id = 0;
    co_return;
  }
  if (!response && is_client_refusal(response.error())) {
    for (const auto& [handle, lease] : partition.leases) {
      if (const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle))
        node->mapping.accesses.record_client_refusal();
    }
  }
  if (!response || send_time < partition.send_time) co_return;
  const uint64_t registration_id = response->registration_id;
  if (registration_id != partition.registration_id) {
    for (const auto& [handle, lease] : partition.leases) {
      if (lease->registration_id != partition.registration_id) continue;
      lease->confirmed_interval = std::max(lease->confirmed_interval, partition.confirmed_interval);
    }
    partition.registration_id = registration_id;
    partition.is_uniform = false;
  }
  partition.send_time = send_time;
  partition.confirmed_interval = std::max(partition.confirmed_interval, send_interval);
  if (response->is_registering) partition.registering_interval = partition.confirmed_interval;
  partition.response_interval = interval_count_;
  partition.watch_timeout = response->watch_timeout;
  update_leases(partition);
  for (const fuse_ino_t node_id : context_.writable_mapping_node_ids) {
    const auto found = partition.leases.find(context_.nodes.get_node(node_id)->handle);
    if (found == partition.leases.end()) continue;
    WatchLease& lease = *found->second;
    if (lease.registration_id != registration_id) continue;
    lease.heartbeat_time = send_time;
    // The timeout of a change that the leader has already notified can end at any time. The
    // SessionSet has started the updates for the response's changes.
    if (!lease.is_updating) lease.renewal_time = send_time;
  }
}

Task<void> WatchLeaseKeeper::expire_kernel_state(std::shared_ptr<MountNode> node) {
  const absl::Cleanup finish_call = [&] { expiring_node_ids_.erase(node->node_id); };
  // With a larger size, sendfile(2) would return the zeros after the end of the last page.
  co_await context_.attribute_refresher.drop_pages_without_commits(node);
  const auto is_expired = [&] { return node->mapping.accesses.are_reads_suspended(); };
  co_await context_.attribute_refresher.inflate_size(node, is_expired);
}

Task<void> WatchLeaseKeeper::restore_kernel_size(FileHandle handle, Semaphore& slots) {
  const std::optional<Semaphore::Permit> permit = co_await slots.acquire();
  queued_restorations_.erase(handle);
  const std::shared_ptr<MountNode> node = context_.nodes.find_node(handle);
  if (node && node->kernel_attributes.is_size_inflated() &&
      !node->mapping.accesses.are_reads_suspended()) {
    co_await context_.open_file_updater.update_attributes(
        handle, context_.get_time() + kRestorationSlotTimeout);
  }
}

}  // namespace quorumfs
