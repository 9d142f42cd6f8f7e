#include "admin/backup/backup_segments.h"

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "admin/backup/backup_file.h"
#include "admin/group_replicas.h"
#include "common/key_encoding.h"
#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "metadata/state/keys.h"
#include "protocol/storage_methods.h"

namespace quorumfs {
namespace {

using ShardIndexesBySegment = absl::flat_hash_map<SegmentId, std::bitset<kShardCount>>;

Task<Result<void>> add_node_fragments(AdminContext& cluster, Peer peer, PartitionId owner,
                                      ShardIndexesBySegment& shard_indexes) {
  proto::ListFragmentsRequest request;
  request.set_owner_partition(owner);
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ListFragmentsResponse page,
        co_await cluster.rpc_client.call(peer, kListFragments, request,
                                         cluster.get_deadline(kRecoveryRequestTimeout)));
    for (const proto::FragmentId& fragment : page.fragments()) {
      if (fragment.shard_index() < kShardCount)
        shard_indexes[fragment.segment_id()].set(fragment.shard_index());
    }
    if (!page.has_more() || page.fragments().empty()) co_return {};
    request.set_start_segment_id(page.fragments().rbegin()->segment_id() + 1);
  }
}

}  // namespace

bool may_lack_segments(const proto::BackupRetention& retention, uint64_t backup_id) {
  return backup_id == 0 ||
         std::ranges::any_of(retention.backups(), [&](const proto::RetainedBackup& backup) {
           return backup.backup_id() == backup_id && backup.precedes_recovery();
         });
}

Result<SegmentIdsByOwner> list_backup_segments(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  SegmentIdsByOwner segment_ids;
  while (true) {
    QFS_ASSIGN_OR_RETURN(const std::optional<proto::BackupPage> page, reader.read_page());
    if (!page) return segment_ids;
    for (const proto::KeyValueRecord& record : page->records()) {
      if (!record.key().starts_with(keys::kReferenceTag)) continue;
      const auto segment_id = decode_key_integer<SegmentId>(record.key(), 1);
      segment_ids[get_segment_owner(segment_id)].insert(segment_id);
    }
  }
}

Task<Result<void>> check_backup_segments_exist(AdminContext& cluster,
                                               const SegmentIdsByOwner& segment_ids) {
  // A peer is reset at its first error, so that a silent node costs one timeout.
  std::vector<std::optional<Peer>> peers;
  for (const proto::NodeRecord& node : cluster.view.get_map()->nodes()) {
    if (node.has_storage_role() && node.state() == proto::NODE_STATE_UP)
      peers.push_back(cluster.view.find_peer(node.node_id()));
  }
  int64_t missing_count = 0;
  for (const auto& [owner, owned_ids] : segment_ids) {
    ShardIndexesBySegment shard_indexes;
    const auto query_node = [&](size_t index) -> Task<void> {
      if (!peers[index]) co_return;
      if (!co_await add_node_fragments(cluster, *peers[index], owner, shard_indexes))
        peers[index].reset();
    };
    co_await run_concurrently(peers.size(), query_node);
    missing_count += std::ranges::count_if(owned_ids, [&](SegmentId segment_id) {
      return shard_indexes[segment_id].count() < kDataShardCount;
    });
  }
  if (missing_count == 0) co_return {};
  co_return make_error(ErrorCode::kNotPermitted,
                       "{} segments of the backup were reclaimed or are on unavailable nodes, so "
                       "some of its files are unreadable; --allow-expired accepts that",
                       missing_count);
}

}  // namespace quorumfs
