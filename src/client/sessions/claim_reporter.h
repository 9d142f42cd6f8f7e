#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <tuple>

#include "client/file_types.h"
#include "client/sessions/session_set.h"

namespace quorumfs {

// Tells the partitions, in the background, which files a client has open, so that they keep the
// contents of those that are deleted. protocol/claim_timing.h has the intervals.
class ClaimReporter {
 public:
  ClaimReporter(Runtime& runtime, MetadataSession& session, SessionSet& session_set)
      : runtime_(runtime), session_(session), session_set_(session_set), scope_(runtime) {}

  // See Client::claim_file() and Client::shut_down().
  FileClaim claim_file(FileHandle handle);
  Task<bool> release_claims(Deadline deadline);

  // See Client::encode_state().
  bool is_quiescent() const;
  void resume_reports();
  auto get_state_fields() { return std::tie(partitions_); }

 private:
  struct OpenFile {
    auto get_state_fields() { return std::tie(open_time, is_reported); }

    FileClaim::weak_type claim;
    TimePoint open_time;
    bool is_reported = false;
    // The next claim continues that of an earlier process.
    bool is_inherited = false;
  };
  using OpenFiles = absl::btree_map<FileHandle, OpenFile>;
  struct Partition {
    auto get_state_fields() { return std::tie(files, holder_id, sequence); }

    OpenFiles files;
    // Those of the last UpdateClaimsRequest, unless `is_updating`.
    uint64_t holder_id = 0;
    uint64_t sequence = 0;
    bool is_updating = false;
  };

  // Sets the changes of `request`, and counts them as reported.
  void collect_changes(OpenFiles& files, proto::UpdateClaimsRequest& request) const;
  // Repeats `request` until it is answered. Returns UpdateClaimsResponse.sequence.
  Task<uint64_t> deliver_update(PartitionId partition_id, proto::UpdateClaimsRequest request);
  Task<void> report_claims(PartitionId partition_id);

  Runtime& runtime_;
  MetadataSession& session_;
  SessionSet& session_set_;
  // Each entry has one task of report_claims().
  std::map<PartitionId, Partition> partitions_;
  Event claims_released_;
  TaskScope scope_;
};

}  // namespace quorumfs
