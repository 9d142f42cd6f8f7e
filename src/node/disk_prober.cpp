#include "node/disk_prober.h"

#include <cstring>

namespace quorumfs {
namespace {
constexpr Duration kSampleInterval = 10s;
// With the graceful stop, it is below the service's TimeoutStopSec.
constexpr Duration kSlowDiskTimeout = 6s;
constexpr Duration kPollInterval = 10ms;
}  // namespace

DiskProber::DiskProber(Runtime& runtime, const std::vector<Disk*>& disks)
    : runtime_(runtime), next_sample_time_(runtime.get_time() + kSampleInterval), scope_(runtime) {
  for (Disk* disk : disks) probes_.push_back({disk});
}

Task<std::vector<proto::DiskStatus>> DiskProber::probe_disks(Deadline deadline) {
  for (Probe& probe : probes_) start_probe(probe);
  co_await scope_.join(deadline);
  std::vector<proto::DiskStatus> statuses;
  for (const Probe& probe : probes_) {
    proto::DiskStatus& status = statuses.emplace_back(probe.status);
    if (probe.start_time) {
      status.set_is_probe_running(true);
      status.set_latency_seconds(to_seconds(runtime_.get_time() - *probe.start_time));
    }
  }
  co_return statuses;
}

Task<std::vector<Disk*>> DiskProber::find_hung_disks(Deadline deadline) {
  std::vector<std::optional<uint64_t>> operation_ids;
  operation_ids.reserve(probes_.size());
  for (const Probe& probe : probes_) operation_ids.push_back(probe.disk->get_oldest_operation_id());
  const auto list_busy_disks = [&] {
    std::vector<Disk*> disks;
    for (size_t i = 0; i < probes_.size(); ++i) {
      Disk* disk = probes_[i].disk;
      const bool is_unchanged =
          operation_ids[i] && operation_ids[i] == disk->get_oldest_operation_id();
      if (probes_[i].start_time || is_unchanged) disks.push_back(disk);
    }
    return disks;
  };
  co_await probe_disks(deadline);
  if (!list_busy_disks().empty()) co_await runtime_.sleep_until(deadline);
  // A disk that is only slow would stay locked for as long as a hung one keeps the process alive.
  while (list_busy_disks().size() > 1 && runtime_.get_time() < deadline + kSlowDiskTimeout)
    co_await runtime_.sleep_for(kPollInterval);
  co_return list_busy_disks();
}

Duration DiskProber::sample_first_disk() {
  Probe& probe = probes_.front();
  const TimePoint now = runtime_.get_time();
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    start_probe(probe);
  }
  return std::max(from_seconds(probe.status.latency_seconds()),
                  now - probe.start_time.value_or(now));
}

void DiskProber::start_probe(Probe& probe) {
  if (probe.start_time) return;
  probe.start_time = runtime_.get_time();
  scope_.spawn(run_probe(probe));
}

Task<void> DiskProber::run_probe(Probe& probe) {
  const Result<void> result = co_await write_block(probe);
  probe.status.set_latency_seconds(to_seconds(runtime_.get_time() - *probe.start_time));
  probe.status.set_error(result || has_error(result, ErrorCode::kNoSpace) ? ""
                                                                          : result.error().message);
  probe.start_time.reset();
}

Task<Result<void>> DiskProber::write_block(Probe& probe) {
  if (!probe.file) {
    QFS_CO_ASSIGN_OR_RETURN(probe.file, co_await probe.disk->run([&] {
      return probe.disk->open_file("probe", {.create = true, .is_direct = true});
    }));
  }
  Buffer block = Buffer::allocate_aligned(kDirectIoAlignment);
  std::memset(block.get_mutable_data(), 0, block.size());
  co_return co_await probe.file->write_durably(0, std::move(block));
}

}  // namespace quorumfs
