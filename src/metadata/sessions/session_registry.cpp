#include "metadata/sessions/session_registry.h"

namespace quorumfs {

void SessionRegistry::add_session(uint64_t client_id, PartitionId partition_id,
                                  uint64_t registration_id, uint64_t connection_id) {
  const MutexLock lock(mutex_);
  registrations_[{client_id, partition_id}] = {registration_id, connection_id};
}

void SessionRegistry::confirm_leadership(PartitionId partition_id, TimePoint expiry_time) {
  const MutexLock lock(mutex_);
  leadership_expiry_times_[partition_id] = expiry_time;
}

void SessionRegistry::remove_session(uint64_t client_id, PartitionId partition_id) {
  const MutexLock lock(mutex_);
  registrations_.erase({client_id, partition_id});
}

TimePoint SessionRegistry::get_renewal_time(uint64_t client_id, PartitionId partition_id) const {
  const MutexLock lock(mutex_);
  const auto found = registrations_.find({client_id, partition_id});
  return found == registrations_.end() ? TimePoint() : found->second.renewal_time;
}

proto::RenewSessionsResponse SessionRegistry::renew_sessions(
    const proto::RenewSessionsRequest& request, uint64_t connection_id, TimePoint now) {
  proto::RenewSessionsResponse response;
  const MutexLock lock(mutex_);
  for (const proto::SessionReference& session : request.sessions()) {
    const auto found = registrations_.find({request.client_id(), session.partition_id()});
    const bool is_registered =
        found != registrations_.end() && found->second.registration_id == session.registration_id();
    if (is_registered) found->second.renewal_time = now;
    if (!is_registered || connection_id > found->second.connection_id ||
        now > leadership_expiry_times_[session.partition_id()]) {
      response.add_unknown_partition_ids(session.partition_id());
    }
  }
  return response;
}

}  // namespace quorumfs
