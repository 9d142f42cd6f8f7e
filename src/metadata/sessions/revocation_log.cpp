#include "metadata/sessions/revocation_log.h"

#include "protocol/heartbeat_methods.h"

namespace quorumfs {

// Neither a restore nor a recovery repeats a random number, and this one cannot overflow.
RevocationLog::RevocationLog(Runtime& runtime)
    : runtime_(runtime), sequence_(runtime.get_random() >> 2 | uint64_t{1} << 63) {}

void RevocationLog::add_revocation(uint64_t client_id) {
  if (revocations_.size() == kMaxRevocationCount) revocations_.pop_front();
  revocations_.push_back({client_id, runtime_.get_time()});
  ++sequence_;
}

void RevocationLog::add_to_confirmation(proto::PartitionConfirmation& confirmation) const {
  if (awaited_client_ids_.size() > kMaxAwaitedClientCount) return;
  confirmation.set_revocation_sequence(sequence_);
  const TimePoint min_time = runtime_.get_time() - kConfirmationTimeout;
  for (const Revocation& revocation : revocations_) {
    if (revocation.time >= min_time) confirmation.add_revoked_client_ids(revocation.client_id);
  }
  confirmation.mutable_awaited_client_ids()->Add(awaited_client_ids_.begin(),
                                                 awaited_client_ids_.end());
}

}  // namespace quorumfs
