#include "metadata/settled_read.h"

namespace quorumfs {

std::vector<InodeId> list_dependencies(const proto::LookupRequest&,
                                       const proto::LookupResponse& response) {
  return {response.entry().inode_id()};
}

std::vector<InodeId> list_dependencies(const proto::GetAttributesRequest& request,
                                       const proto::GetAttributesResponse&) {
  return {request.inode_ids().begin(), request.inode_ids().end()};
}

std::vector<InodeId> list_dependencies(const proto::ReadDirectoryRequest&,
                                       const proto::ReadDirectoryResponse& response) {
  std::vector<InodeId> inode_ids;
  for (const proto::DirectoryEntry& entry : response.entries()) {
    if (entry.has_attributes()) inode_ids.push_back(entry.inode_id());
  }
  return inode_ids;
}

std::vector<InodeId> list_dependencies(const proto::ReadExtentsRequest& request,
                                       const proto::ReadExtentsResponse& response) {
  std::vector<InodeId> inode_ids;
  for (int i = 0; i < request.queries_size(); ++i) {
    if (response.pages(i).has_error()) continue;
    const proto::ExtentQuery& query = request.queries(i);
    const uint64_t size = response.pages(i).attributes().size();
    const bool is_below_size =
        query.length() > 0 && query.offset() < size && query.length() <= size - query.offset();
    if (!is_below_size) inode_ids.push_back(query.inode_id());
  }
  return inode_ids;
}

}  // namespace quorumfs
