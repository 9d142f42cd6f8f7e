#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "common/ids.h"
#include "common/time.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// The deadlines of the attempts of mutations that a node is serving.
class MutationDeadlines {
 public:
  // Returns a guard that removes the attempt when it is destroyed.
  [[nodiscard]] auto add_attempt(PartitionId partition_id, const proto::SessionHeader& session,
                                 Deadline deadline) {
    const auto entry = deadlines_.emplace(make_key(partition_id, session), deadline);
    return absl::Cleanup([this, entry] { deadlines_.erase(entry); });
  }

  // Returns a time in the past if the mutation has no attempt.
  Deadline get_latest_deadline(PartitionId partition_id,
                               const proto::SessionHeader& session) const {
    Deadline deadline;
    const auto [begin, end] = deadlines_.equal_range(make_key(partition_id, session));
    for (auto entry = begin; entry != end; ++entry) deadline = std::max(deadline, entry->second);
    return deadline;
  }

 private:
  using Key = std::tuple<PartitionId, uint64_t, uint64_t>;

  static Key make_key(PartitionId partition_id, const proto::SessionHeader& session) {
    return {partition_id, session.client_id(), session.sequence()};
  }

  std::multimap<Key, Deadline> deadlines_;
};

}  // namespace quorumfs
