#include "metadata/sessions/leased_read.h"

#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// A prepared transaction changes a directory without another check.
bool is_leasable(const PartitionTables& tables, const proto::InodeAttributes& attributes) {
  return S_ISDIR(attributes.mode()) && attributes.link_count() > 0 &&
         tables.key_locks.find_lock(make_inode_lock_key(attributes.inode_id())) == nullptr;
}

}  // namespace

std::vector<LeaseCandidate> list_lease_candidates(const PartitionTables& tables,
                                                  const proto::LookupRequest& request,
                                                  const proto::LookupResponse& response) {
  const proto::DirectoryEntry& entry = response.entry();
  const bool is_inode_leasable =
      entry.has_attributes() ? is_leasable(tables, entry.attributes()) : S_ISDIR(entry.file_type());
  if (!is_inode_leasable || tables.key_locks.find_lock(keys::make_entry_key(
                                request.directory_id(), request.name())) != nullptr) {
    return {};
  }
  return {{entry.inode_id(), hash_entry_name(request.directory_id(), request.name())}};
}

std::vector<LeaseCandidate> list_lease_candidates(const PartitionTables& tables,
                                                  const proto::GetAttributesRequest&,
                                                  const proto::GetAttributesResponse& response) {
  std::vector<LeaseCandidate> candidates;
  for (const proto::InodeAttributes& attributes : response.attributes()) {
    if (is_leasable(tables, attributes)) candidates.push_back({attributes.inode_id()});
  }
  return candidates;
}

}  // namespace quorumfs
