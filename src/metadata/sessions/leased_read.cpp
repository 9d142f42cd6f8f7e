#include "metadata/sessions/leased_read.h"

#include "metadata/transactions/transaction_steps.h"
#include "protocol/read_lease_methods.h"

namespace quorumfs {

// A prepared transaction and the holder of a write lease change an inode without another check.
bool LeaseCandidateSelector::is_leasable(const proto::ReadLeaseRequest& request,
                                         const proto::InodeAttributes& attributes) const {
  const InodeId inode_id = attributes.inode_id();
  if (attributes.link_count() == 0 || tables_.write_leases.find_lease(inode_id) != nullptr ||
      tables_.key_locks.find_lock(make_inode_lock_key(inode_id)) != nullptr) {
    return false;
  }
  // The wall clock affects only speed: a lease on a file that is being written is recalled at once.
  return S_ISDIR(attributes.mode()) ||
         (request.includes_files() &&
          std::chrono::abs(Duration(wall_time_ns_ - attributes.ctime_ns())) >= kReadLeaseBackoff);
}

std::vector<LeaseCandidate> LeaseCandidateSelector::list_candidates(
    const proto::LookupRequest& request, const proto::LookupResponse& response) const {
  const proto::DirectoryEntry& entry = response.entry();
  const bool is_directory = S_ISDIR(entry.file_type());
  const bool is_inode_leasable = entry.has_attributes()
                                     ? is_leasable(request.read_leases(), entry.attributes())
                                     : is_directory || request.read_leases().includes_files();
  if (!is_inode_leasable || tables_.key_locks.find_lock(keys::make_entry_key(
                                request.directory_id(), request.name())) != nullptr) {
    return {};
  }
  return {
      {entry.inode_id(), is_directory, hash_entry_name(request.directory_id(), request.name())}};
}

std::vector<LeaseCandidate> LeaseCandidateSelector::list_candidates(
    const proto::GetAttributesRequest& request,
    const proto::GetAttributesResponse& response) const {
  std::vector<LeaseCandidate> candidates;
  for (const proto::InodeAttributes& attributes : response.attributes()) {
    if (!is_leasable(request.read_leases(), attributes)) continue;
    candidates.push_back({attributes.inode_id(), S_ISDIR(attributes.mode())});
  }
  return candidates;
}

std::vector<LeaseCandidate> LeaseCandidateSelector::list_candidates(
    const proto::ReadExtentsRequest& request, const proto::ReadExtentsResponse& response) const {
  std::vector<LeaseCandidate> candidates;
  for (const proto::ExtentPage& page : response.pages()) {
    if (!is_leasable(request.read_leases(), page.attributes())) continue;
    candidates.push_back({page.attributes().inode_id()});
  }
  return candidates;
}

}  // namespace quorumfs
