#pragma once

#include <deque>

#include "cluster/cluster_view.h"
#include "io/disk/disk.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

inline constexpr const char* kMapPath = "cluster_map";

// Keeps the newest cluster map in the file "cluster_map", so that the nodes find each other and
// serve clients after a restart, before the controller has a leader.
class MapCache {
 public:
  MapCache(Runtime& runtime, std::vector<Disk*> disks, ClusterView& view);

  // Installs the newest map of the disks in the view, and from then on stores new versions in the
  // background. A damaged file is ignored. Blocks. Errors: kUnsupportedVersion.
  Result<void> load_map();
  // Returns once the view's present map is durable on the first disk that accepts it.
  // Errors: that of the first disk.
  Task<Result<void>> save_map();

 private:
  Task<Result<void>> write_map(Disk& disk, std::shared_ptr<const proto::ClusterMap> map);
  Task<void> write_fallback_map(Disk& disk, std::shared_ptr<const proto::ClusterMap> map);
  Task<void> save_new_versions();

  Runtime& runtime_;
  const std::vector<Disk*> disks_;
  ClusterView& view_;
  uint64_t saved_version_ = 0;
  Semaphore file_mutex_{1};
  // One for each disk after the first, so that a hung disk does not keep `file_mutex_`.
  std::deque<TaskScope> fallback_writes_;
  TaskScope scope_;
};

}  // namespace quorumfs
