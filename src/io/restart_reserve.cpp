#include "io/restart_reserve.h"

#include "common/log.h"

namespace quorumfs {
namespace {

Result<void> extend_file(Disk& disk, const std::string& path, uint64_t size_bytes) {
  QFS_ASSIGN_OR_RETURN(const auto file, disk.open_file(path, {.create = true}));
  QFS_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  if (size >= size_bytes) return {};
  return file->write(size, std::string(size_bytes - size, '\0'));
}

}  // namespace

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

}  // namespace quorumfs
