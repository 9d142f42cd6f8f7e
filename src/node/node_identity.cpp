#include "node/node_identity.h"

#include <algorithm>

#include "common/log.h"
#include "node/record_file.h"
#include "proto/node.pb.h"

namespace quorumfs {
namespace {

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
  DiskContents contents{.source = &source, .has_replicas = has_entry("replication")};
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

}  // namespace

Result<NodeIdentity> establish_identity(Runtime& runtime, const std::vector<NodeDisk>& disks,
                                        const std::string& cluster_name) {
  QFS_CHECK(!disks.empty());
  std::vector<DiskContents> readable_disks;
  std::vector<Error> errors;
  for (const NodeDisk& source : disks) {
    Result<DiskContents> contents = read_disk_contents(source);
    if (contents) {
      readable_disks.push_back(std::move(*contents));
      continue;
    }
    errors.push_back(add_disk_name(source, contents.error()));
    if (has_error(contents, ErrorCode::kUnsupportedVersion)) return Failure(errors.back());
  }

  NodeIdentity result;
  QFS_ASSIGN_OR_RETURN(result.node_id, find_common_node_id(readable_disks, cluster_name));
  // The disk that failed may hold the identity.
  if (result.node_id == 0 && !errors.empty()) return Failure(errors.front());
  while (result.node_id == 0) result.node_id = runtime.get_random();

  proto::DiskIdentity identity;
  identity.set_node_id(result.node_id);
  identity.set_cluster_name(cluster_name);
  const auto replica_disk = std::ranges::find_if(readable_disks, &DiskContents::has_replicas);
  if (replica_disk != readable_disks.end()) std::swap(*replica_disk, readable_disks.front());
  for (const DiskContents& disk : readable_disks) {
    if (!disk.identity) {
      QFS_LOG_INFO("formatting {} for node {:016x}", disk.source->name, result.node_id);
      if (auto written = write_record_file(*disk.source->disk, kIdentityPath, identity); !written) {
        errors.push_back(add_disk_name(*disk.source, written.error()));
        continue;
      }
    }
    result.disks.push_back(disk.source->disk);
  }
  if (result.disks.empty()) return Failure(errors.front());
  for (const Error& error : errors) QFS_LOG_ERROR("running without {}", error.message);
  return result;
}

}  // namespace quorumfs
