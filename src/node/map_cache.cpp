#include "node/map_cache.h"

#include "cluster/map_update.h"
#include "common/log.h"
#include "node/record_file.h"

namespace quorumfs {
namespace {

constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kRetryDelay = 30s;
constexpr Duration kFallbackTimeout = 5s;

// Errors: kUnsupportedVersion.
Result<void> install_stored_map(Disk& disk, ClusterView& view) {
  proto::ClusterMapUpdate update;
  Result<void> result = read_record_file(disk, kMapPath, *update.mutable_map());
  if (has_error(result, ErrorCode::kUnsupportedVersion)) return result;
  if (result) result = apply_map_update(view, std::move(update));
  if (!result && !has_error(result, ErrorCode::kNotFound)) {
    QFS_LOG_WARNING("fetching the cluster map from the seeds: {}", format_error(result.error()));
  }
  return {};
}

}  // namespace

MapCache::MapCache(Runtime& runtime, std::vector<Disk*> disks, ClusterView& view)
    : runtime_(runtime), disks_(std::move(disks)), view_(view), scope_(runtime) {
  for (size_t index = 1; index < disks_.size(); ++index) fallback_writes_.emplace_back(runtime);
}

Result<void> MapCache::load_map() {
  QFS_RETURN_IF_ERROR(install_stored_map(*disks_.front(), view_));
  saved_version_ = view_.get_map()->version();
  // Another disk may have been the first working one in an earlier run.
  for (size_t index = 1; index < disks_.size(); ++index)
    QFS_RETURN_IF_ERROR(install_stored_map(*disks_[index], view_));
  scope_.spawn(save_new_versions());
  return {};
}

Task<Result<void>> MapCache::save_map() {
  const std::optional<Semaphore::Permit> permit = co_await file_mutex_.acquire();
  const std::shared_ptr<const proto::ClusterMap> map = view_.get_map();
  if (map->version() == saved_version_) co_return {};
  const Result<void> result = co_await write_map(*disks_.front(), map);
  if (result) co_return {};
  for (size_t index = 1; index < disks_.size(); ++index) {
    TaskScope& write = fallback_writes_[index - 1];
    if (write.get_task_count() > 0) continue;
    write.spawn(write_fallback_map(*disks_[index], map));
    co_await write.join(runtime_.get_time() + kFallbackTimeout);
    if (map->version() == saved_version_) co_return {};
  }
  co_return result;
}

Task<Result<void>> MapCache::write_map(Disk& disk, std::shared_ptr<const proto::ClusterMap> map) {
  QFS_CO_RETURN_IF_ERROR(
      co_await disk.run([&] { return write_record_file(disk, kMapPath, *map); }));
  // A write to a disk that hung can finish after that of a newer map.
  saved_version_ = std::max(saved_version_, map->version());
  co_return {};
}

Task<void> MapCache::write_fallback_map(Disk& disk, std::shared_ptr<const proto::ClusterMap> map) {
  std::ignore = co_await write_map(disk, std::move(map));
}

Task<void> MapCache::save_new_versions() {
  while (true) {
    co_await view_.get_change_queue().wait_until(
        [this] { return view_.get_map()->version() != saved_version_; });
    const Result<void> result = co_await save_map();
    if (!result) QFS_LOG_WARNING("cannot store the cluster map: {}", format_error(result.error()));
    co_await runtime_.sleep_for(result ? kMinSaveInterval : kRetryDelay);
  }
}

}  // namespace quorumfs
