#include "fuse/operations/listed_inode_numbers.h"

#include <sys/stat.h>

#include <map>

#include "client/metadata_session.h"
#include "common/inode_numbers.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// Bounds the delay of a listing by the outage of another partition than the directory's.
constexpr Duration kQueryTimeout = 1s;

}  // namespace

Task<std::vector<uint64_t>> fetch_inode_numbers(Client& client,
                                                const std::vector<DirectoryEntry>& entries) {
  std::map<PartitionId, proto::GetAttributesRequest> requests;
  for (const DirectoryEntry& entry : entries) {
    if (S_ISREG(entry.file_type) && !entry.attributes)
      requests[get_inode_partition(entry.inode_id)].add_inode_ids(entry.inode_id);
  }
  const Deadline deadline = client.get_runtime().get_time() + kQueryTimeout;
  std::vector<Task<Result<proto::GetAttributesResponse>>> queries;
  queries.reserve(requests.size());
  for (auto& [partition_id, request] : requests) {
    queries.push_back(client.get_metadata_session().send_query(partition_id, kGetAttributes,
                                                               std::move(request), deadline));
  }
  std::map<InodeId, uint64_t> generations;
  for (const Result<proto::GetAttributesResponse>& response :
       co_await run_all(std::move(queries))) {
    if (!response) continue;
    for (const proto::InodeAttributes& inode : response->attributes())
      generations[inode.inode_id()] = inode.generation();
  }
  std::vector<uint64_t> numbers;
  numbers.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) {
    numbers.push_back(make_inode_number(
        entry.attributes ? entry.attributes->handle
                         : FileHandle{entry.inode_id, generations[entry.inode_id]}));
  }
  co_return numbers;
}

}  // namespace quorumfs
