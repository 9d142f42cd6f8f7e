#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "client/file_types.h"
#include "client/metadata_session.h"

namespace quorumfs {

// The generations that this client knows to have ended, so that writes to them fail without a
// request. The oldest records are dropped.
class GoneFileTable {
 public:
  // A write, from its start. It is unlinked once a query that began later has covered it.
  struct UncheckedWrite : ListHook {
    FileHandle handle;
  };

  explicit GoneFileTable(MetadataSession& session) : session_(session) {}

  void record_file_gone(FileHandle handle);
  // Errors: kFileGone.
  Result<void> check_not_gone(FileHandle handle) const;

  void add_write(UncheckedWrite& write);
  // Records the end of the write's generation, if that was acknowledged before add_write(). One
  // query covers all unchecked writes to the partition, so refusals under load cause few.
  // Errors: those of a partition that does not answer.
  Task<Result<void>> query_generation(UncheckedWrite& write, Deadline deadline);

 private:
  struct Partition {
    IntrusiveList<UncheckedWrite> unchecked_writes;
    Semaphore query_mutex{1};
  };

  MetadataSession& session_;
  absl::flat_hash_set<FileHandle> handles_;
  std::deque<FileHandle> handles_by_age_;
  std::map<PartitionId, Partition> partitions_;
};

}  // namespace quorumfs
