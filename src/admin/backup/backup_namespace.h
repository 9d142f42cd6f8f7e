#pragma once

#include <memory>
#include <vector>

#include "admin/backup/backup_completeness.h"
#include "admin/backup/backup_file.h"
#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Random access to the partitions of a backup file. Only the first key of each page, and a few
// pages per partition, are in memory. Calls block.
class BackupNamespace {
 public:
  // Reads and verifies the whole file. Errors: those of BackupReader.
  static Result<std::unique_ptr<BackupNamespace>> open(const std::string& path);
  explicit BackupNamespace(BackupReader reader);
  ~BackupNamespace();

  const proto::BackupHeader& get_header() const { return reader_.get_header(); }
  const BackupCompleteness& get_completeness() const { return completeness_; }

  // Returns the Result of `query(tables)` for the partition of `inode_id`, unless a read of the
  // file has failed. The tables include the entries and new links of transactions that were decided
  // but had not finished.
  template <typename Query>
  auto query_partition(InodeId inode_id, Query query) {
    auto result = query(*tables_.at(get_inode_partition(inode_id)));
    if (!read_result_) result = Failure(read_result_.error());
    return result;
  }

 private:
  class PartitionStore;

  Result<void> index_pages();
  void finish_decided_transactions(PartitionId coordinator_id);

  BackupReader reader_;
  BackupCompleteness completeness_;
  Result<void> read_result_;
  std::vector<std::unique_ptr<PartitionStore>> stores_;
  std::vector<std::unique_ptr<PartitionTables>> tables_;
};

}  // namespace quorumfs
