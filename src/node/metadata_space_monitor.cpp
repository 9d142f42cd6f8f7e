#include "node/metadata_space_monitor.h"

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr char kStorePath[] = "replication/store";
constexpr Duration kMeasurementInterval = 500ms;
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

bool lacks_space(Disk& disk, uint64_t journal_bytes) {
  const Result<DiskUsage> usage = disk.get_usage();
  return usage && usage->available_bytes < journal_bytes + kMaxCompactionBytes &&
         usage->available_bytes < journal_bytes + measure_store_bytes(disk);
}

}  // namespace

MetadataSpaceMonitor::MetadataSpaceMonitor(Runtime& runtime, Disk& disk, uint64_t journal_bytes)
    : tasks_(runtime) {
  tasks_.spawn(measure_periodically(runtime, disk, journal_bytes));
}

Task<void> MetadataSpaceMonitor::measure_periodically(Runtime& runtime, Disk& disk,
                                                      uint64_t journal_bytes) {
  while (true) {
    const bool is_low = co_await disk.run([&] { return lacks_space(disk, journal_bytes); });
    if (is_low && !is_space_low_) QFS_LOG_WARNING("the disk of the replicas is nearly full");
    is_space_low_ = is_low;
    co_await runtime.sleep_for(kMeasurementInterval);
  }
}

}  // namespace quorumfs
