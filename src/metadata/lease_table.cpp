#include "metadata/lease_table.h"

#include <algorithm>

#include "metadata/transaction_plan.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxLeasedDirectoryCount = 1 << 18;

}  // namespace

LeaseTable::LeaseTable(Duration lease_duration, TimePoint now)
    : lease_duration_(lease_duration),
      holding_duration_(lease_duration + lease_duration / 20),
      inherited_expiry_time_(now + holding_duration_),
      rotation_time_(now + 2 * holding_duration_) {}

Duration LeaseTable::grant_lease(InodeId directory_id, uint64_t client_id, TimePoint now) {
  if (now >= rotation_time_) {
    previous_holders_ = std::exchange(current_holders_, {});
    rotation_time_ = now + 2 * holding_duration_;
  }
  if (lease_duration_ <= Duration::zero() || current_holders_.size() >= kMaxLeasedDirectoryCount) {
    return Duration::zero();
  }
  Holders& holders = current_holders_[directory_id];
  if (holders.latest_client_id != client_id) holders.other_expiry_time = holders.latest_expiry_time;
  holders.latest_client_id = client_id;
  holders.latest_expiry_time = now + holding_duration_;
  return lease_duration_;
}

TimePoint LeaseTable::get_expiry_time(const StepList& steps, uint64_t client_id,
                                      TimePoint now) const {
  TimePoint expiry_time;
  for (const proto::TransactionStep& step : steps) {
    const InodeId directory_id = get_leased_directory(step);
    if (directory_id == 0) continue;
    expiry_time = std::max(expiry_time, inherited_expiry_time_);
    TimePoint latest_expiry_time;
    TimePoint other_expiry_time;
    for (const HolderMap* holder_map : {&current_holders_, &previous_holders_}) {
      const auto found = holder_map->find(directory_id);
      if (found == holder_map->end()) continue;
      const Holders& holders = found->second;
      latest_expiry_time = std::max(latest_expiry_time, holders.latest_expiry_time);
      other_expiry_time = std::max(other_expiry_time, holders.latest_client_id == client_id
                                                          ? holders.other_expiry_time
                                                          : holders.latest_expiry_time);
    }
    // The other client's use is recent for one more lease duration.
    if (other_expiry_time + holding_duration_ > now)
      expiry_time = std::max(expiry_time, latest_expiry_time);
  }
  return expiry_time;
}

}  // namespace quorumfs
