#include "client/gone_file_table.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/unlinked_file.h"

namespace quorumfs {
namespace {
constexpr size_t kMaxHandleCount = 65536;
}

void GoneFileTable::record_file_gone(FileHandle handle) {
  if (!handles_.insert(handle).second) return;
  handles_by_age_.push_back(handle);
  if (handles_by_age_.size() > kMaxHandleCount) {
    handles_.erase(handles_by_age_.front());
    handles_by_age_.pop_front();
  }
}

Result<void> GoneFileTable::check_not_gone(FileHandle handle) const {
  if (!handles_.contains(handle)) return {};
  return make_error(ErrorCode::kFileGone, "generation {} of inode {} has ended", handle.generation,
                    handle.inode_id);
}

void GoneFileTable::add_write(UncheckedWrite& write) {
  partitions_[get_inode_partition(write.handle.inode_id)].unchecked_writes.push_back(write);
}

Task<Result<void>> GoneFileTable::query_generation(UncheckedWrite& write, Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(write.handle.inode_id);
  Partition& partition = partitions_[partition_id];
  const auto lock = co_await partition.query_mutex.acquire(1, deadline);
  if (!lock) {
    co_return make_error(ErrorCode::kUnavailable, "partition {} has not answered a query",
                         partition_id);
  }
  while (write.is_linked()) {
    IntrusiveList<UncheckedWrite> queried_writes;
    const absl::Cleanup restore_unanswered_writes = [&] {
      partition.unchecked_writes.splice(partition.unchecked_writes.begin(), queried_writes);
    };
    std::vector<FileHandle> handles;
    proto::GetAttributesRequest request;
    while (!partition.unchecked_writes.empty() && handles.size() < kMaxPageLength) {
      UncheckedWrite& next_write = partition.unchecked_writes.front();
      next_write.unlink();
      queried_writes.push_back(next_write);
      if (std::ranges::find(handles, next_write.handle) != handles.end()) continue;
      handles.push_back(next_write.handle);
      request.add_inode_ids(next_write.handle.inode_id);
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::GetAttributesResponse response,
        co_await session_.send_renewal(partition_id, kGetAttributes, request, deadline,
                                       {.prefers_any_replica = true}));
    queried_writes.clear();
    for (int i = 0; i < std::min(response.attributes_size(), request.inode_ids_size()); ++i) {
      const proto::InodeAttributes& inode = response.attributes(i);
      if (is_gone_for_client(inode, session_.get_client_id()) ||
          inode.generation() != handles[i].generation) {
        record_file_gone(handles[i]);
      }
    }
  }
  co_return Result<void>{};
}

}  // namespace quorumfs
