#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/node_table.h"
#include "io/task_scope.h"

namespace quorumfs {

class FileWatcher;
struct MountContext;

// Passes other clients' changes of the files that are open for reading to the kernel, which answers
// some reads from its size and pages without a request. See docs/design/file-watches.md.
class OpenFileUpdater {
 public:
  explicit OpenFileUpdater(MountContext& context);
  ~OpenFileUpdater();

  // Keeps the kernel current while the result exists. `attributes` are the file's latest known
  // ones, and are replaced by newer ones. The wait for the partition's leader is bounded, and no
  // failure fails the open.
  Task<std::shared_ptr<void>> watch_file(FileAttributes& attributes);
  // Keep the result while pages of a mapping are being written.
  [[nodiscard]] std::shared_ptr<void> record_page_write(FileHandle handle);

 private:
  struct FileState;
  class Watch;

  Task<void> run_updates(std::shared_ptr<FileState> file);
  Task<Result<void>> update_kernel(FileState& file);

  MountContext& context_;
  absl::flat_hash_map<FileHandle, std::weak_ptr<Watch>> watches_;
  std::unique_ptr<FileWatcher> watcher_;
  TaskScope tasks_;
};

}  // namespace quorumfs
