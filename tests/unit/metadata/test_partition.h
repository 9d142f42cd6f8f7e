#pragma once

#include <gtest/gtest.h>

#include "metadata/queries/partition_queries.h"
#include "metadata/state/partition.h"
#include "replication/memory_group_store.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {

// Counts the operations on a MemoryGroupStore. Each key that a scan visits counts as one.
class CountingStore final : public GroupStore {
 public:
  std::optional<std::string_view> get_view(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  void put(std::string_view key, std::string value) override;
  // Fails the test if `key` exists.
  void insert(std::string_view key, std::string value) override;
  void erase(std::string_view key) override;

  size_t count_keys(char tag) const;

  MemoryGroupStore contents;
  mutable uint64_t operation_count = 0;
};

// One partition without replication. New inodes stay in it unless `inode_partition_id` is changed.
class TestPartition {
 public:
  static constexpr uint64_t kClientId = 7;

  explicit TestPartition(PartitionId id = 0) : inode_partition_id(id), partition_id_(id) {}

  Partition& get_partition() { return *partition_; }
  const PartitionTables& get_tables() const { return partition_->get_tables(); }
  const proto::PartitionStatistics& get_statistics() const {
    return get_tables().header.statistics();
  }
  // Rebuilds the state machine from the store.
  void restart();

  template <typename Response = proto::Empty>
  Result<Response> apply(proto::PartitionCommand command) {
    command.set_time_ns(++time_ns);
    return decode_result<Response>(
        partition_->apply_command(command_format + command.SerializeAsString(), {++log_index_}));
  }
  // Validates and applies `request`, which has a session header.
  Result<proto::MutationResponse> apply_mutation(const proto::MutationRequest& request);
  // Uses the client's next sequence.
  Result<proto::MutationResponse> mutate(proto::MutationRequest request,
                                         uint64_t client_id = kClientId);
  // Returns the attributes of the result, which must be a success.
  proto::InodeAttributes mutate_inode(proto::MutationRequest request) {
    return get_value(mutate(std::move(request))).attributes();
  }
  void delete_unclaimed_files();
  void collect_garbage_batch();

  Result<proto::DirectoryEntry> look_up(InodeId directory_id, const std::string& name) const;
  proto::InodeAttributes get_inode(InodeId inode_id) const;
  Result<proto::ExtentPage> read_page(const proto::ReadExtentsRequest& request) const;

  CountingStore store;
  int64_t time_ns = 1000;
  char command_format = kPartitionCommandFormat;
  PartitionId inode_partition_id;

 private:
  PartitionId partition_id_;
  std::unique_ptr<Partition> partition_ = std::make_unique<Partition>(partition_id_, store);
  uint64_t log_index_ = 0;
  uint64_t sequence_ = 0;
};

// A partition with the empty file /file.
class PartitionTest : public testing::Test, public TestPartition {
 protected:
  const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "file"));
};

}  // namespace quorumfs
