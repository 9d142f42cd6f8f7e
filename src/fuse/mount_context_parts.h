// The groups of plain state in MountContext.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "common/circuit_breaker.h"
#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/stall_monitor.h"
#include "fuse/nodes/directory_offset_table.h"
#include "fuse/open_handles.h"
#include "fuse/pages/mapped_buffers.h"
#include "fuse/snapshots/snapshot_node_table.h"
#include "fuse/writes/queued_write_monitor.h"
#include "fuse/writes/write_sizer.h"

namespace quorumfs {

// Of the kernel's requests.
struct RequestState {
  prometheus::Counter& counter;
  IntrusiveList<KernelRequest::Link> pending;
  // Per node, the latest request that timed out.
  struct Timeout {
    pid_t thread_id = 0;
    // Of a lookup, which can time out although its directory is available.
    std::optional<EntryKey> entry;
    CircuitBreaker breaker;
  };
  absl::flat_hash_map<fuse_ino_t, Timeout> recent_timeouts;
  StallMonitor stall_monitor;
};

// Of the calls that the kernel repeats after ESTALE.
struct RepetitionState {
  // The threads whose last open with O_TRUNC failed with ESTALE, which the kernel repeats once.
  struct StaleOpen {
    auto get_state_fields() { return std::tie(entry, node_id); }

    EntryKey entry;
    // What the thread's later lookup of `entry` has found, or 0.
    fuse_ino_t node_id = 0;
  };
  absl::flat_hash_map<pid_t, StaleOpen> stale_opens;
  // The entry of the latest truncation by path that found its file gone.
  EntryKey last_stale_entry;
  // Keyed by thread id. See prepare_repeated_root_call().
  struct RootCall {
    auto get_state_fields() { return std::tie(node, time); }

    // Null once the thread has waited for its refresh.
    std::shared_ptr<MountNode> node;
    TimePoint time;
  };
  absl::flat_hash_map<pid_t, RootCall> root_calls;
};

// Of the direct reads.
struct ReadState {
  MappedBufferWriter::ThreadStates thread_states;
  // The arrival of the last direct read whose thread was in a call of AIO or io_uring.
  std::optional<TimePoint> last_asynchronous_time;
  // Keyed by thread id: the inode, offset and length that its last io_uring read has left unread.
  absl::flat_hash_map<pid_t, std::tuple<InodeId, uint64_t, uint64_t>> short_remainders;
};

// Of the writes to all files.
struct SharedWriteState {
  // One unit per byte in the WriteBuffers.
  Semaphore buffer_memory;
  std::shared_ptr<RefusedCommits> refused_commits = std::make_shared<RefusedCommits>();
  // Of the writes that are not buffered.
  WriteSizer sizer;
  QueuedWriteMonitor queue_monitor;
  // The losses of buffered writes and of pages that no fsync has reported. They outlast the node.
  absl::flat_hash_map<FileHandle, Error> unreported_errors;
};

struct ListingState {
  // These two are keyed by the handle in fuse_file_info::fh.
  absl::flat_hash_map<uint64_t, std::shared_ptr<OpenDirectory>> open_directories;
  absl::flat_hash_map<uint64_t, std::shared_ptr<SnapshotListing>> snapshot_listings;
  DirectoryOffsetTable offsets;
};

// Of the mount's start, handover and stop.
struct LifecycleState {
  // The lock calls in progress on mapped files. They need further kernel requests to finish.
  size_t mapped_lock_call_count = 0;
  // No further such call is admitted.
  bool is_stopping = false;
  // A handover is being prepared, so no write is buffered, and no lease is passed to the kernel.
  bool is_handing_over = false;
  // It waits only for this process's own calls on the mount, so no update starts another.
  bool is_awaiting_own_calls = false;
  // The client has a cluster map. No handler runs before that.
  bool is_connected = false;
};

struct FailureLogs {
  FailureLog failed_writes;
  FailureLog failed_requests;
  FailureLog repeated_requests;
};

}  // namespace quorumfs
