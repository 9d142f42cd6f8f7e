#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>

#include "fuse/kernel/pause_guard.h"
#include "fuse/nodes/node_table.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Until when the leader of a file's partition is known to wait for this mount.
struct WatchLease {
  // Of the session in which the file was last registered.
  uint64_t registration_id = 0;
  // The kernel's pages lack no change that was acknowledged up to one watch timeout after this.
  TimePoint renewal_time;
  // The start of the last heartbeat that confirmed the watch. The mount knows of all changes that
  // were notified before it, so it becomes `renewal_time` once the kernel has those.
  TimePoint heartbeat_time;
  // The kernel may lack a change that this mount knows of.
  bool is_updating = false;
  // The kernel's size can be inflated, and page reads are suspended.
  bool is_expired = false;
  // Only a later heartbeat ends the expiry.
  TimePoint expiry_time;
  std::optional<PauseGuard::SlotIndex> guard_slot_index;
  // The keeper's interval count at the last confirmation of `registration_id`.
  uint64_t confirmed_interval = 0;
};

// Has the leaders of the watched files confirm the mount's sessions. Before a leader can have
// stopped waiting for this mount, it makes the kernel send a request for each read of those files.
// See docs/design/file-watches.md.
class WatchLeaseKeeper {
 public:
  explicit WatchLeaseKeeper(MountContext& context);

  // `lease` must exist until remove_lease().
  void add_lease(FileHandle handle, WatchLease& lease);
  void remove_lease(FileHandle handle);
  // Call it before removing leases after the KernelSession's destruction.
  void release_pause_guard() { pause_guard_ = nullptr; }
  // The session's current registration includes the file.
  void record_registration(FileHandle handle);
  // Adds the file to the PauseGuard, or removes it. Call it after each change that can make a call
  // depend on the exact size.
  void update_pause_guard(FileHandle handle);
  // That of the partition's last leader.
  Duration get_watch_timeout(FileHandle handle) const;
  // Returns the registration id for which the partition's current leader has awaited this mount.
  // Errors: those of a query, after 2 s.
  Task<Result<uint64_t>> fetch_registration_id(PartitionId partition_id);

 private:
  struct PartitionState {
    explicit PartitionState(Runtime& runtime);

    absl::flat_hash_map<FileHandle, WatchLease*> leases;
    Duration watch_timeout;
    // Of the latest heartbeat that has been answered, and the interval count at its start.
    uint64_t registration_id = 0;
    TimePoint send_time;
    uint64_t confirmed_interval = 0;
    // The same for the latest one that has also confirmed the leases of other registration ids.
    uint64_t registering_interval = 0;
    // The interval count at the latest response.
    uint64_t response_interval = 0;
    // No lease is expired or has another registration id, so a check need not visit them.
    bool is_uniform = false;
    TaskScope heartbeats;
  };

  Task<void> run_checks();
  void extend_guard_deadline();
  void update_pause_guards(bool includes_guarded_files);
  // Expires the leases of the files whose size the watchdog has inflated.
  void handle_guard_expiry();
  // The PauseGuard can have inflated the size already, which expires the lease.
  void remove_from_pause_guard(FileHandle handle, WatchLease& lease);
  void expire_lease(MountNode& node, WatchLease& lease);
  void check_partition(PartitionId partition_id, PartitionState& partition);
  // Expires the unconfirmed leases, and ends the expiry of the confirmed ones.
  void update_leases(PartitionState& partition);
  Task<void> send_heartbeat(PartitionId partition_id);
  // Returns the file's node if calls can depend on its size or pages in the kernel.
  std::shared_ptr<MountNode> find_protected_node(FileHandle handle) const;
  Task<void> expire_kernel_state(std::shared_ptr<MountNode> node);
  Task<void> restore_kernel_size(FileHandle handle, Semaphore& slots);

  // Leaves most of the MountAccessor's calls to the refreshes that a request waits for.
  static constexpr size_t kMaxRestorationCount = 4;

  MountContext& context_;
  std::map<PartitionId, PartitionState> partitions_;
  // Intervals are counted, so that a pause of this process is not taken for a network fault.
  uint64_t interval_count_ = 0;
  // Null until the first lease, and once the mount is being destroyed.
  PauseGuard* pause_guard_ = nullptr;
  // The nodes of the calls of expire_kernel_state().
  std::set<fuse_ino_t> expiring_node_ids_;
  // The files whose restore_kernel_size() waits for a slot.
  absl::flat_hash_set<FileHandle> queued_restorations_;
  // An inflated size can fail a writer's calls, so its files do not queue behind the others.
  Semaphore writer_restoration_slots_{kMaxRestorationCount};
  Semaphore reader_restoration_slots_{kMaxRestorationCount};
  TaskScope checks_;
  TaskScope expirations_;
};

}  // namespace quorumfs
