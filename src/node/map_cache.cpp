#include "node/map_cache.h"

#include "cluster/map_update.h"
#include "common/log.h"
#include "node/record_file.h"

namespace quorumfs {
namespace {

constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kRetryDelay = 30s;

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

MapCache::MapCache(Runtime& runtime, Disk& disk, ClusterView& view)
    : runtime_(runtime), disk_(disk), view_(view), scope_(runtime) {}

Result<void> MapCache::load_map(const std::vector<Disk*>& disks) {
  QFS_RETURN_IF_ERROR(install_stored_map(disk_, view_));
  saved_version_ = view_.get_map()->version();
  // Another disk may have been the first one in an earlier run.
  for (Disk* disk : disks) {
    if (disk != &disk_) QFS_RETURN_IF_ERROR(install_stored_map(*disk, view_));
  }
  scope_.spawn(save_new_versions());
  return {};
}

Task<Result<void>> MapCache::save_map() {
  const std::optional<Semaphore::Permit> permit = co_await file_mutex_.acquire();
  const std::shared_ptr<const proto::ClusterMap> map = view_.get_map();
  if (map->version() == saved_version_) co_return {};
  QFS_CO_RETURN_IF_ERROR(
      co_await disk_.run([&] { return write_record_file(disk_, kMapPath, *map); }));
  saved_version_ = map->version();
  co_return {};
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
