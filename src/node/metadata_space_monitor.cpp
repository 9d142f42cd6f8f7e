#include "node/metadata_space_monitor.h"

#include "common/log.h"
#include "common/metrics.h"

namespace quorumfs {
namespace {

constexpr char kStorePath[] = "replication/store";
constexpr Duration kMeasurementInterval = 500ms;
constexpr Duration kCompactionInterval = 10s;
// RocksDB limits the input of one compaction to 25 table files of 64 MiB.
constexpr uint64_t kMaxCompactionBytes = uint64_t{2} << 30;

// Returns the size of the store, or any value from kMaxCompactionBytes on if it is larger.
uint64_t measure_store_bytes(Disk& disk) {
  uint64_t byte_count = 0;
  for (const auto& name : disk.list_directory(kStorePath).value_or(std::vector<std::string>())) {
    if (byte_count >= kMaxCompactionBytes) break;
    // Closing any descriptor of the file LOCK would release the store's lock.
    if (!name.ends_with(".sst")) continue;
    // The store deletes files at any time.
    const auto file = disk.open_file(fmt::format("{}/{}", kStorePath, name), {});
    if (file) byte_count += (*file)->get_size().value_or(0);
  }
  return byte_count;
}

enum class SpaceLevel { kSufficient, kLow, kTooLowForCompaction };

SpaceLevel measure_space(Disk& disk, uint64_t journal_bytes, prometheus::Gauge& available_bytes) {
  const Result<DiskUsage> usage = disk.get_usage();
  if (usage) available_bytes.Set(static_cast<double>(usage->available_bytes));
  if (!usage || usage->available_bytes >= journal_bytes + 2 * kMaxCompactionBytes) {
    return SpaceLevel::kSufficient;
  }
  const uint64_t compaction_bytes = std::min(measure_store_bytes(disk), kMaxCompactionBytes);
  if (usage->available_bytes < journal_bytes / 2 + compaction_bytes) {
    return SpaceLevel::kTooLowForCompaction;
  }
  // The store grows further until the leaders refuse that, and a compaction must still fit then.
  return usage->available_bytes < journal_bytes + 2 * compaction_bytes ? SpaceLevel::kLow
                                                                       : SpaceLevel::kSufficient;
}

}  // namespace

MetadataSpaceMonitor::MetadataSpaceMonitor(Runtime& runtime, Disk& disk, GroupHost& host,
                                           uint64_t journal_bytes)
    : tasks_(runtime) {
  tasks_.spawn(measure_periodically(runtime, disk, host, journal_bytes));
}

Task<void> MetadataSpaceMonitor::measure_periodically(Runtime& runtime, Disk& disk, GroupHost& host,
                                                      uint64_t journal_bytes) {
  TimePoint next_compaction_time;
  prometheus::Gauge& available_bytes = runtime.get_metrics().get_gauge(
      "raft_available_bytes", "Free space on the disk of the replicas");
  while (true) {
    const SpaceLevel level =
        co_await disk.run([&] { return measure_space(disk, journal_bytes, available_bytes); });
    const bool is_low = level != SpaceLevel::kSufficient;
    if (is_low && !is_space_low_) QFS_LOG_WARNING("the disk of the replicas is nearly full");
    is_space_low_ = is_low;
    if (level == SpaceLevel::kLow && runtime.get_time() >= next_compaction_time) {
      co_await host.compact_store();
      next_compaction_time = runtime.get_time() + kCompactionInterval;
    }
    co_await runtime.sleep_for(kMeasurementInterval);
  }
}

}  // namespace quorumfs
