#include "io/disk/restart_reserve.h"

#include "common/log.h"

namespace quorumfs {
namespace {

// XFS stores no part of a write that does not fit.
constexpr uint64_t kWriteBytes = 16 << 10;

Result<void> extend_file(Disk& disk, const std::string& path, uint64_t size_bytes) {
  QFS_ASSIGN_OR_RETURN(const auto file, disk.open_file(path, {.create = true}));
  QFS_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  for (uint64_t offset = size; offset < size_bytes; offset += kWriteBytes) {
    QFS_RETURN_IF_ERROR(
        file->write(offset, std::string(std::min(kWriteBytes, size_bytes - offset), '\0')));
  }
  return {};
}

Result<void> update_restart_reserve(Disk& disk, const std::string& path, uint64_t reserve_bytes) {
  QFS_ASSIGN_OR_RETURN(const DiskUsage usage, disk.get_usage());
  if (usage.available_bytes < reserve_bytes) {
    QFS_LOG_WARNING("available_bytes={}: releasing {}", usage.available_bytes, path);
    return disk.remove_file(path);
  }
  if (reserve_bytes == 0 || usage.available_bytes < 4 * reserve_bytes) return {};
  // A quota or a lack of inodes does not show in the available bytes.
  Result<void> result = extend_file(disk, path, reserve_bytes);
  return has_error(result, ErrorCode::kNoSpace) ? disk.remove_file(path) : result;
}

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_store_with_reserve(Disk& disk,
                                                               const std::string& store_path,
                                                               const std::string& reserve_path,
                                                               uint64_t reserve_bytes) {
  QFS_RETURN_IF_ERROR(update_restart_reserve(disk, reserve_path, reserve_bytes));
  QFS_ASSIGN_OR_RETURN(auto store, disk.open_key_value_store(store_path));
  if (reserve_bytes == 0) return store;
  // The other half is left for checkpoints. Without space, the file keeps the part that fits.
  const Result<void> result = extend_file(disk, reserve_path, reserve_bytes / 2);
  if (!has_error(result, ErrorCode::kNoSpace)) QFS_RETURN_IF_ERROR(result);
  return store;
}

}  // namespace quorumfs
