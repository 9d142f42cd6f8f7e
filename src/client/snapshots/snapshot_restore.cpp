#include "client/snapshots/snapshot_restore.h"

#include "client/copy/cluster_destination.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshot_source.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/rollback_detector.h"

namespace quorumfs {
namespace {

Task<Result<void>> copy_tree(Client& client, TreeWalk& walk, SnapshotKey snapshot,
                             const RestoreRequest& request, EntryLocation entry) {
  const RollbackDetector rollbacks(client);
  const SnapshotReader reader(client);
  QFS_CO_ASSIGN_OR_RETURN(const SnapshotInode inode,
                          co_await reader.resolve_path(snapshot, request.source_path));
  SourceEntry root{.path = request.source_path};
  QFS_CO_ASSIGN_OR_RETURN(root.attributes, co_await reader.get_attributes(inode));
  if ((entry.requires_directory || request.source_path.ends_with('/')) &&
      !root.attributes.is_directory()) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", request.source_path);
  }

  SnapshotSource source(client, snapshot);
  ClusterDestination destination(client, {.preserves_flags = true,
                                          .creates_exclusively = !request.is_resumed,
                                          .keeps_equal_files = request.is_resumed,
                                          .replaces_in_place = request.is_resumed,
                                          .removes_other_attributes = true});
  TreeCopy copy(source, destination, walk, /*preserves_metadata=*/true);
  QFS_CO_RETURN_IF_ERROR(
      co_await copy.copy_entry(root, {request.destination_path, entry.directory_id, entry.name}));
  co_return co_await rollbacks.check_no_rollback();
}

}  // namespace

Task<Result<void>> restore_from_snapshot(Client& client, TreeWalk& walk, VolumeId volume_id,
                                         std::string name, RestoreRequest request) {
  if (request.source_path.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         R"(the source path is empty; "." is the volume's root)");
  }
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                          co_await resolve_parent(client, request.destination_path));
  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotRecord record,
                          co_await find_snapshot(client, volume_id, name));
  // The hold also shows that the destination is a partial copy, whose files may be replaced.
  // Each run has its own, so that one which finds the destination taken releases no other's.
  const std::string run_prefix = fmt::format("{:016x}-", client.get_runtime().get_random());
  const std::string destination_key = fmt::format("restore-{}-{}", entry.directory_id, entry.name)
                                          .substr(0, kMaxNameLength - run_prefix.size());
  std::vector<std::string> holders;
  for (const std::string& other : record.holders()) {
    if (other == destination_key ||
        other.substr(std::min(other.size(), run_prefix.size())) == destination_key)
      holders.push_back(other);
  }
  const bool is_interrupted = !holders.empty();
  const auto existing = co_await client.look_up_entry(entry.directory_id, entry.name);
  if (!(request.is_resumed && is_interrupted) && !has_error(existing, ErrorCode::kNotFound)) {
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(request.destination_path, existing));
    co_return make_error(ErrorCode::kAlreadyExists, "{} exists{}", request.destination_path,
                         is_interrupted ? "; the resume option continues its unfinished restore"
                                        : ", and is no unfinished restore of this snapshot");
  }
  request.is_resumed = request.is_resumed && is_interrupted;
  if (!request.is_resumed) holders.push_back(run_prefix + destination_key);
  QFS_CO_RETURN_IF_ERROR(co_await hold_snapshot(client, volume_id, name, holders.back()));
  const Result<void> copied =
      co_await copy_tree(client, walk, {volume_id, record.snapshot_id()}, request, entry);
  // With kAlreadyExists, the destination is another client's.
  if (!walk.get_result(copied) && !has_error(copied, ErrorCode::kAlreadyExists)) {
    const auto partial_copy = co_await client.look_up_entry(entry.directory_id, entry.name);
    if (!has_error(partial_copy, ErrorCode::kNotFound)) co_return copied;
  }
  if (has_error(copied, ErrorCode::kAlreadyExists))
    holders.erase(holders.begin(), holders.end() - 1);
  Result<void> released;
  for (const std::string& holder : holders) {
    if (released) released = co_await release_snapshot(client, volume_id, name, holder);
  }
  co_return copied ? released : copied;
}

}  // namespace quorumfs
