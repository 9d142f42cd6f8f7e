#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "fuse/nodes/node_table.h"
#include "fuse/pages/watch_lease_keeper.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

class FileWatcher;
struct MountContext;
struct MountNode;

// Passes other clients' changes of the files that are open for reading to the kernel, which answers
// some reads from its size and pages without a request. See docs/design/file-watches.md.
class OpenFileUpdater {
 public:
  explicit OpenFileUpdater(MountContext& context);
  ~OpenFileUpdater();

  // Keeps the kernel current while the result exists. `attributes` are the file's latest known
  // ones, and are replaced by newer ones.
  // Errors: those of FileWatcher::watch_file().
  Task<Result<std::shared_ptr<void>>> watch_file(FileAttributes& attributes,
                                                 bool reads_ahead = false);
  // Returns whether `node` may have a writable mapping, and the partition's leader confirms that no
  // other client has changed it. An open must then not drop its pages, which loses the data of a
  // read(2) into them.
  Task<bool> verify_cached_pages(const MountNode& node);
  // For an append that was committed as `version` beyond the kernel's size, because of changes that
  // can precede the watch.
  Task<void> update_after_append(const MountNode& node, uint64_t version, Deadline deadline);
  // Makes the kernel drop the pages in `range` and store the current attributes, without waiting
  // for that.
  void start_invalidation(FileHandle handle, Range range);
  // The same without a range. It waits for the update until `deadline`.
  Task<void> update_attributes(FileHandle handle, Deadline deadline);
  // Runs this mount's `change` of a file. If it is cancelled or has an unknown outcome, no reply
  // passes its size to the kernel, and the leader notifies only other clients.
  template <typename Value>
  Task<Result<Value>> run_local_change(FileHandle handle, Task<Result<Value>> change) {
    // The query waits until the change is settled.
    absl::Cleanup update_kernel = [this, handle] { start_invalidation(handle, {0, UINT64_MAX}); };
    Result<Value> result = co_await change;
    if (!has_error(result, ErrorCode::kOutcomeUnknown)) std::move(update_kernel).Cancel();
    co_return result;
  }
  // Only drops the pages, for which it needs neither the cluster nor a watch.
  void start_page_removal(const MountNode& node, Range range);
  // The kernel has, or is about to get, a size that can be below the data of its cached pages.
  void record_kernel_size(MountNode& node, uint64_t size);
  // See WatchLeaseKeeper::update_pause_guard(). The file need not be watched.
  void update_pause_guard(const MountNode& node);
  // Returns PageWriter::Target::verify_store_order for a page write that has just arrived.
  std::function<Task<Result<bool>>()> make_store_order_check(const MountNode& node, Range pages);

  // A watched file, for a process that takes the mount over.
  struct SavedWatch {
    auto get_state_fields() { return std::tie(attributes, needs_update, renewal_time); }

    FileAttributes attributes;
    bool needs_update = false;
    TimePoint renewal_time;
  };
  SavedWatch save_watch(FileHandle handle) const;
  // Like watch_file(), but it does not wait for the registration.
  std::shared_ptr<void> restore_watch(const SavedWatch& saved);

 private:
  struct FileState;
  class Watch;

  Task<void> remove_pages(std::shared_ptr<MountNode> node, Range range);
  // Returns whether the leader has awaited this mount for every change since that registration.
  Task<Result<bool>> verify_registration(FileHandle handle, uint64_t registration_id);
  void record_change(const std::shared_ptr<FileState>& file, Range range = {0, UINT64_MAX},
                     bool needs_query = true);
  // Sets `change_count` to the number of that change.
  Task<void> record_change_after_writes(std::shared_ptr<FileState> file,
                                        std::shared_ptr<MountNode> node,
                                        std::shared_ptr<uint64_t> change_count);
  // Waits until the change of `range` may be acknowledged. `has_attributes` describes its
  // notification.
  Task<void> wait_for_update(std::shared_ptr<FileState> file,
                             std::shared_ptr<const uint64_t> change_count, Range range,
                             bool has_attributes);
  // Returns those of a query or of the latest notification. Records them for the file's node, if
  // the kernel knows the file.
  Task<Result<FileAttributes>> load_attributes(const FileState& file, bool needs_query);
  // A restore or recovery can make a file with final contents writable, which has no watch.
  Task<void> run_rollback_checks();
  Task<void> verify_final_pages(std::shared_ptr<MountNode> node);
  Task<void> run_updates(std::shared_ptr<FileState> file);
  Task<Result<void>> update_kernel(FileState& file, RangeSet changed_ranges);

  MountContext& context_;
  absl::flat_hash_map<FileHandle, std::weak_ptr<Watch>> watches_;
  std::unique_ptr<FileWatcher> watcher_;
  WatchLeaseKeeper lease_keeper_;
  TaskScope tasks_;
};

}  // namespace quorumfs
