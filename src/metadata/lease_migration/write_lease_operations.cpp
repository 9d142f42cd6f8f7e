#include "metadata/lease_migration/write_lease_operations.h"

#include "metadata/operations/reclamation_operations.h"
#include "metadata/operations/request_validation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// Part of the replicated logic.
constexpr size_t kMaxLeaseCount = 65536;

// Returns the new size of the file. Only an unacknowledged write can lie outside the lease's
// segments, and so be refused.
uint64_t append_extents(PartitionTables& tables, const proto::WriteLease& lease,
                        const proto::CommitLeasedWritesRequest& request, int64_t time_ns) {
  InodeUpdate file(tables, request.inode_id());
  // The lease keeps the inode alive, so only a failed disk makes it absent.
  if (!file.exists()) return 0;
  for (const proto::Extent& extent : request.extents()) {
    if (extent.file_offset() != file.get_attributes().size()) continue;
    ExtentList extents;
    *extents.Add() = extent;
    const bool is_segment_leased = std::ranges::count(lease.segments(), extent.segment_id(),
                                                      &proto::LeasedSegment::segment_id) > 0;
    // A file that was deleted with a blocked lease still gets its leased writes, for its readers.
    const bool is_accepted = is_segment_leased || (file.get_attributes().link_count() > 0 &&
                                                   check_segments_open(tables, extents));
    if (!is_accepted || !validate_file_range(extent.file_offset(), extent.length())) break;
    file.write_extents(extent.file_offset(), extents, time_ns);
  }
  return file.get_attributes().size();
}

bool has_closed_segment(PartitionTables& tables, const proto::WriteLease& lease) {
  return get_lowest_epoch(lease) < tables.get_statistics().commit_watermark();
}

}  // namespace

bool replay_lease_grant(PartitionTables& tables, const proto::MutationRequest& request,
                        InodeId inode_id) {
  if (!request.has_requested_lease()) return false;
  proto::InodeRecord buffer;
  const proto::InodeRecord& inode = *tables.inodes.find_inode(inode_id, buffer);
  // A prepared transaction commits without another check.
  const bool is_prepared = tables.key_locks.find_lock(make_inode_lock_key(inode_id)) != nullptr;
  if (is_prepared || inode.has_file_locks() ||
      (inode.attributes().mode() & (S_IFMT | S_ISUID | S_ISGID)) != S_IFREG ||
      has_closed_segment(tables, request.requested_lease()) ||
      tables.write_leases.get_leases().size() >= kMaxLeaseCount) {
    return false;
  }
  proto::WriteLeaseRecord record;
  *record.mutable_lease() = request.requested_lease();
  record.set_inode_id(inode_id);
  record.set_grant_log_index(tables.extents.get_log_index());
  record.set_session_epoch(request.session().epoch());
  tables.write_leases.put_record(std::move(record));
  return true;
}

void replay_lease_grant_after_write(PartitionTables& tables, const proto::MutationRequest& request,
                                    proto::MutationResponse& response) {
  const InodeId inode_id = request.commit_write().inode_id();
  if (!replay_lease_grant(tables, request, inode_id)) return;
  *response.mutable_attributes() = export_attributes(InodeUpdate(tables, inode_id).get_record());
  response.mutable_attributes()->set_write_lease_id(request.requested_lease().lease_id());
}

proto::CommitLeasedWritesResponse commit_leased_writes(
    PartitionTables& tables, const proto::CommitLeasedWritesRequest& request, int64_t time_ns) {
  WriteLeaseTable& leases = tables.write_leases;
  proto::CommitLeasedWritesResponse response;
  const proto::WriteLeaseRecord* current =
      leases.find_lease(request.inode_id(), request.lease_id());
  if (current == nullptr) {
    if (const auto* ended = leases.find_ended_lease(request.inode_id(), request.lease_id())) {
      response.set_final_size(ended->final_size());
      if (ended->has_incomplete_offset())
        response.set_incomplete_offset(ended->incomplete_offset());
    } else {
      proto::InodeRecord buffer;
      response.set_is_inode_absent(tables.inodes.find_inode(request.inode_id(), buffer) == nullptr);
    }
    return response;
  }
  if (!request.ends_lease() &&
      (current->is_revoked() || request.renewal_sequence() < current->renewal_sequence())) {
    return response;
  }

  const uint64_t size = append_extents(tables, current->lease(), request,
                                       request.mtime_ns() != 0 ? request.mtime_ns() : time_ns);
  proto::WriteLeaseRecord record = *current;
  // A lease can outlast the sessions of the epoch of its grant.
  for (const proto::LeasedSegment& segment : current->lease().segments()) {
    record.set_session_epoch(
        std::max(record.session_epoch(), get_segment_epoch(segment.segment_id())));
  }
  if (request.ends_lease()) {
    leases.erase_lease(request.inode_id());
    // With the final size of a deleted file, the holder would acknowledge a write to it.
    const InodeUpdate file(tables, request.inode_id());
    if (file.exists() && file.get_attributes().link_count() == 0) return response;
    response.set_final_size(size);
    if (!request.keeps_final_size()) return response;
    record.mutable_lease()->clear_segments();
    record.set_final_size(size);
    if (request.has_incomplete_offset()) record.set_incomplete_offset(request.incomplete_offset());
  } else {
    *record.mutable_lease()->mutable_segments() = request.segments();
    record.set_renewal_sequence(request.renewal_sequence());
    const bool is_extent_refused =
        !request.extents().empty() && size <= request.extents().rbegin()->file_offset();
    if (is_extent_refused || has_closed_segment(tables, record.lease())) return response;
    response.set_is_renewed(true);
  }
  leases.put_record(std::move(record));
  return response;
}

void revoke_write_lease(PartitionTables& tables, const proto::WriteLeaseId& id) {
  if (const auto* current = tables.write_leases.find_lease(id.inode_id(), id.lease_id())) {
    proto::WriteLeaseRecord record = *current;
    record.set_is_revoked(true);
    if (id.is_blocked()) record.set_is_blocked(true);
    tables.write_leases.put_record(std::move(record));
  }
}

}  // namespace quorumfs
