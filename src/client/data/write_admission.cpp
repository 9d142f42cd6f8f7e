#include "client/data/write_admission.h"

#include "common/log.h"

namespace quorumfs {
namespace {
constexpr Duration kPollInterval = 2s;
}

void WriteAdmission::record_missed_shard(SegmentId segment_id) {
  const auto [entry, is_new] = owners_.try_emplace(get_segment_owner(segment_id));
  entry->second.has_new_debt = true;
  if (is_new) tasks_.spawn(poll_owner(entry->first));
}

Result<Duration> WriteAdmission::get_write_delay() const {
  Duration delay{0};
  for (const auto& [partition, owner] : owners_) {
    if (owner.admission.is_refused()) {
      return make_error(ErrorCode::kOverloaded,
                        "partition {} refuses writes until backfill has reduced its debt",
                        partition);
    }
    delay = std::max<Duration>(delay, std::chrono::milliseconds(owner.admission.delay_ms()));
  }
  return delay;
}

Task<void> WriteAdmission::poll_owner(PartitionId partition) {
  Runtime& runtime = context_.runtime;
  Owner& owner = owners_.at(partition);
  while (std::exchange(owner.has_new_debt, false) || owner.admission.is_refused() ||
         owner.admission.delay_ms() > 0) {
    // An owner that does not answer restricts nothing.
    const proto::WriteAdmission admission =
        (co_await context_.segment_directory.fetch_write_admission(
             partition, runtime.get_time() + kPollInterval))
            .value_or(proto::WriteAdmission());
    if (admission.is_refused() != owner.admission.is_refused()) {
      QFS_LOG_WARNING("partition {} {} writes after a check of its backfill debt", partition,
                      admission.is_refused() ? "refuses" : "admits");
    }
    owner.admission = admission;
    co_await runtime.sleep_for(runtime.add_jitter(kPollInterval));
  }
  owners_.erase(partition);
}

}  // namespace quorumfs
