#include "node/node_identity.h"

#include <algorithm>
#include <set>

#include "common/log.h"
#include "node/record_file.h"
#include "proto/node.pb.h"

namespace quorumfs {
namespace {

constexpr char kReplicaDirectory[] = "replication";

struct DiskContents {
  const NodeDisk* source = nullptr;
  // Absent on an empty disk.
  std::optional<proto::DiskIdentity> identity;
  bool has_replicas = false;
};

Result<DiskContents> read_disk_contents(const NodeDisk& source) {
  if (source.disk == nullptr) return make_error(ErrorCode::kIoError, "cannot be opened");
  QFS_ASSIGN_OR_RETURN(const std::vector<std::string> names, source.disk->list_directory(""));
  const auto has_entry = [&](std::string_view name) { return std::ranges::count(names, name) > 0; };
  DiskContents contents{.source = &source, .has_replicas = has_entry(kReplicaDirectory)};
  if (has_entry(kIdentityPath)) {
    QFS_RETURN_IF_ERROR(read_record_file(*source.disk, kIdentityPath, contents.identity.emplace()));
  } else if (contents.has_replicas || has_entry("storage")) {
    return make_error(ErrorCode::kCorruption, "holds data but no file \"{}\"", kIdentityPath);
  }
  return contents;
}

Error add_disk_name(const NodeDisk& source, const Error& error) {
  return {error.code, source.name + ": " + error.message};
}

// Returns 0 if every disk is empty.
Result<NodeId> find_common_node_id(const std::vector<DiskContents>& disks,
                                   const std::string& cluster_name) {
  const DiskContents* first = nullptr;
  for (const DiskContents& disk : disks) {
    if (!disk.identity) continue;
    if (disk.identity->cluster_name() != cluster_name) {
      return make_error(ErrorCode::kInvalidArgument,
                        R"({} belongs to the cluster "{}", but cluster_name is "{}")",
                        disk.source->name, disk.identity->cluster_name(), cluster_name);
    }
    if (first == nullptr) first = &disk;
    if (disk.identity->node_id() != first->identity->node_id()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} belongs to node {:016x}, but {} to node {:016x}", first->source->name,
                        first->identity->node_id(), disk.source->name, disk.identity->node_id());
    }
  }
  return first == nullptr ? 0 : first->identity->node_id();
}

// Returns the directories that were mount points in an earlier run.
std::set<std::string> collect_mount_points(const std::vector<DiskContents>& disks) {
  std::set<std::string> mount_points;
  for (const DiskContents& disk : disks) {
    if (!disk.identity) continue;
    mount_points.insert(disk.identity->mount_points().begin(), disk.identity->mount_points().end());
  }
  return mount_points;
}

// Gives each of `disks` an identity with a disk id, and adds the node's disks to `common`, the
// missing ones last. Returns true if a recorded disk is missing that `unusable_count` directories
// cannot account for.
bool assign_disk_ids(Runtime& runtime, std::vector<DiskContents>& disks, size_t unusable_count,
                     proto::DiskIdentity& common) {
  std::set<uint64_t> missing_ids;
  for (DiskContents& disk : disks) {
    if (!disk.identity) disk.identity.emplace();
    if (disk.identity->disk_id() == 0) disk.identity->set_disk_id(runtime.get_random() | 1);
    common.add_node_disk_ids(disk.identity->disk_id());
    missing_ids.insert(disk.identity->node_disk_ids().begin(),
                       disk.identity->node_disk_ids().end());
  }
  for (const uint64_t disk_id : common.node_disk_ids()) missing_ids.erase(disk_id);
  common.mutable_node_disk_ids()->Add(missing_ids.begin(), missing_ids.end());
  return missing_ids.size() > unusable_count;
}

// Another order or absence of disks would otherwise select this older state.
Result<void> abandon_replicas(Runtime& runtime, const NodeDisk& source) {
  const std::string path =
      fmt::format("{}.abandoned.{:016x}", kReplicaDirectory, runtime.get_random());
  QFS_RETURN_IF_ERROR(source.disk->rename_file(kReplicaDirectory, path));
  QFS_LOG_WARNING("{}/{} holds obsolete replicas and may be deleted", source.name, path);
  return source.disk->sync_directory("");
}

// Merges `common` into the identity of `disk`, and stores it if that changes it.
Result<void> store_identity(DiskContents& disk, proto::DiskIdentity common) {
  const bool is_new = disk.identity->node_id() == 0;
  common.set_disk_id(disk.identity->disk_id());
  if (common.SerializeAsString() == disk.identity->SerializeAsString()) return {};
  disk.identity = common;
  if (is_new) QFS_LOG_INFO("formatting {} for node {:016x}", disk.source->name, common.node_id());
  Result<void> result = write_record_file(*disk.source->disk, kIdentityPath, common);
  // A full disk must open, so that its fragments can be read and deleted.
  if (!is_new && has_error(result, ErrorCode::kNoSpace)) return {};
  return result;
}

// Adds the reason for each disk that it leaves out to `errors`.
Result<std::vector<DiskContents>> read_all_disks(const std::vector<NodeDisk>& disks,
                                                 std::vector<Error>& errors) {
  std::vector<DiskContents> readable_disks;
  for (const NodeDisk& source : disks) {
    Result<DiskContents> contents = read_disk_contents(source);
    if (contents) {
      readable_disks.push_back(std::move(*contents));
      continue;
    }
    errors.push_back(add_disk_name(source, contents.error()));
    if (has_error(contents, ErrorCode::kUnsupportedVersion)) return Failure(errors.back());
  }
  return readable_disks;
}

}  // namespace

Result<void> check_identity(const std::vector<NodeDisk>& disks, const std::string& cluster_name) {
  std::vector<Error> errors;
  QFS_ASSIGN_OR_RETURN(const auto readable_disks, read_all_disks(disks, errors));
  QFS_ASSIGN_OR_RETURN(const NodeId node_id, find_common_node_id(readable_disks, cluster_name));
  if (node_id == 0 && !errors.empty()) return Failure(errors.front());
  return {};
}

Result<NodeIdentity> establish_identity(Runtime& runtime, const std::vector<NodeDisk>& disks,
                                        const std::string& cluster_name) {
  QFS_CHECK(!disks.empty());
  std::vector<Error> errors;
  QFS_ASSIGN_OR_RETURN(std::vector<DiskContents> readable_disks, read_all_disks(disks, errors));

  std::set<std::string> mount_points = collect_mount_points(readable_disks);
  std::erase_if(readable_disks, [&](const DiskContents& disk) {
    const NodeDisk& source = *disk.source;
    if (source.is_mount_point) {
      mount_points.insert(source.name);
    } else if (disk.identity) {
      mount_points.erase(source.name);
    } else if (mount_points.contains(source.name)) {
      errors.push_back(add_disk_name(source, {ErrorCode::kNotFound, "its disk is not mounted"}));
      return true;
    }
    return false;
  });

  NodeIdentity result;
  QFS_ASSIGN_OR_RETURN(result.node_id, find_common_node_id(readable_disks, cluster_name));
  // The disk that failed may hold the identity.
  if (result.node_id == 0 && !errors.empty()) return Failure(errors.front());
  while (result.node_id == 0) result.node_id = runtime.get_random();

  proto::DiskIdentity identity;
  identity.set_node_id(result.node_id);
  identity.set_cluster_name(cluster_name);
  identity.set_format_version(kRecordFileVersion);
  const auto replica_disk = std::ranges::find_if(readable_disks, &DiskContents::has_replicas);
  if (replica_disk != readable_disks.end()) std::swap(*replica_disk, readable_disks.front());
  identity.mutable_mount_points()->Add(mount_points.begin(), mount_points.end());
  result.has_replaced_disk = assign_disk_ids(runtime, readable_disks, errors.size(), identity);
  if (result.has_replaced_disk) {
    QFS_LOG_WARNING("a disk of the previous run is gone, so its fragments will be rebuilt");
  }

  bool has_replicas = false;
  for (DiskContents& disk : readable_disks) {
    Result<void> outcome = store_identity(disk, identity);
    if (outcome && disk.has_replicas && &disk != &readable_disks.front()) {
      outcome = abandon_replicas(runtime, *disk.source);
      disk.has_replicas = false;
    }
    if (!outcome) {
      errors.push_back(add_disk_name(*disk.source, outcome.error()));
      continue;
    }
    has_replicas |= disk.has_replicas;
    result.disks.push_back(disk.source->disk);
    result.disk_identities.push_back(*disk.identity);
  }
  if (result.has_replaced_disk && errors.empty()) {
    for (proto::DiskIdentity& disk_identity : result.disk_identities) {
      disk_identity.mutable_node_disk_ids()->Truncate(static_cast<int>(readable_disks.size()));
    }
  }
  result.may_lack_replica_disk = !has_replicas && !errors.empty();
  if (result.disks.empty()) return Failure(errors.front());
  for (const Error& error : errors) QFS_LOG_ERROR("running without {}", error.message);
  return result;
}

}  // namespace quorumfs
