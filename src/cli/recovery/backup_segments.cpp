#include "cli/recovery/backup_segments.h"

#include <absl/container/btree_set.h>

#include "cli/recovery/backup_file.h"
#include "common/key_encoding.h"
#include "maintenance/partition_calls.h"
#include "metadata/keys.h"
#include "metadata/segment_methods.h"
#include "storage/batches.h"

namespace quorumfs {

Task<Result<void>> check_backup_segments_exist(ClusterConnection& cluster, std::string path) {
  QFS_CO_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  std::map<PartitionId, absl::btree_set<SegmentId>> ids_by_owner;
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(const std::optional<proto::BackupPage> page, reader.read_page());
    if (!page) break;
    for (const proto::KeyValueRecord& record : page->records()) {
      if (!record.key().starts_with(keys::kReferenceTag)) continue;
      const auto segment_id = decode_key_integer<SegmentId>(record.key(), 1);
      ids_by_owner[get_segment_owner(segment_id)].insert(segment_id);
    }
  }

  int64_t reclaimed_count = 0;
  const auto check_owner = [&](PartitionId owner) -> Task<Result<void>> {
    const std::vector<SegmentId> ids(ids_by_owner[owner].begin(), ids_by_owner[owner].end());
    for (const auto& batch : split_into_batches(ids, kMaxSegmentBatchLength)) {
      proto::GetLayoutsRequest request;
      request.mutable_segment_ids()->Add(batch.begin(), batch.end());
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::GetLayoutsResponse response,
          co_await query_partition(cluster.group_client, owner, kGetLayouts, request));
      reclaimed_count +=
          std::ranges::count(response.layouts(), 0, &proto::SegmentLayout::locations_size);
    }
    co_return {};
  };
  if (const Result<void> result = co_await run_for_all_partitions(cluster.view, check_owner);
      !result) {
    fmt::print(stderr, "Cannot confirm that all data of this backup exists: {}\n",
               result.error().message);
  }
  if (reclaimed_count == 0) co_return {};
  co_return make_error(ErrorCode::kNotPermitted,
                       "{} segments of the backup were reclaimed, so some of its files are "
                       "unreadable; --allow-expired accepts that",
                       reclaimed_count);
}

}  // namespace quorumfs
