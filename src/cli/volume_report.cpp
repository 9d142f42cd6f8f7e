#include "cli/volume_report.h"

#include "cli/cluster_command.h"
#include "protocol/volume_methods.h"

namespace quorumfs {
namespace {
constexpr Duration kVolumeQueryTimeout = 1s;
}  // namespace

Task<Json> collect_volumes(ClusterConnection& cluster) {
  if (!cluster.view.check_feature(kVolumesFeature)) co_return Json::array();
  const Result<proto::VolumeStatusList> list = co_await cluster.group_client.call(
      kCatalogPartitionId, kGetVolumeStatus, {}, cluster.get_deadline(kVolumeQueryTimeout),
      {.is_read_only = true});
  if (!list) co_return Json();
  Json volumes = Json::array();
  for (const proto::VolumeStatus& status : list->volumes()) {
    Json& volume = volumes.emplace_back(describe_volume(status.path(), status.record()));
    volume["used_bytes"] = status.byte_count();
    volume["inode_count"] = status.inode_count();
    volume["preserved_bytes"] = status.preserved_bytes();
    volume["snapshot_count"] = status.snapshot_count();
    volume["damaged_snapshot_count"] = status.damaged_snapshot_count();
    const int64_t time_ns = status.newest_snapshot_time_ns();
    volume["newest_snapshot_time_ms"] = time_ns == 0 ? Json() : Json(time_ns / 1'000'000);
  }
  co_return volumes;
}

}  // namespace quorumfs
