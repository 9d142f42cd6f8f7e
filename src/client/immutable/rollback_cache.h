#pragma once

#include <memory>

#include "cluster/cluster_view.h"

namespace quorumfs {

// Holds values that only a restore or recovery can change. It is emptied by a new
// ClusterMap.rollback_epoch, and when it is full. A task stores a response in the `Contents` that
// it got before the request, so that an outdated response is discarded with them.
template <typename Contents>
class RollbackCache {
 public:
  RollbackCache(const ClusterView& cluster_view, size_t max_bytes)
      : cluster_view_(cluster_view), max_bytes_(max_bytes) {}

  const std::shared_ptr<Contents>& get_contents() {
    const Epoch rollback_epoch = cluster_view_.get_map()->rollback_epoch();
    if (rollback_epoch != rollback_epoch_ || inserted_bytes_ > max_bytes_) {
      contents_ = std::make_shared<Contents>();
      rollback_epoch_ = rollback_epoch;
      inserted_bytes_ = 0;
    }
    return contents_;
  }
  void record_insertion(size_t byte_count) { inserted_bytes_ += byte_count; }

 private:
  const ClusterView& cluster_view_;
  const size_t max_bytes_;
  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
  Epoch rollback_epoch_ = 0;
  size_t inserted_bytes_ = 0;
};

}  // namespace quorumfs
