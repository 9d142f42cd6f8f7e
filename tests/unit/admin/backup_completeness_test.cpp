#include "admin/backup/backup_completeness.h"

#include <google/protobuf/util/message_differencer.h>

#include "common/stripe_geometry.h"
#include "support/known_issue.h"
#include "unit/metadata/test_partition.h"

namespace quorumfs {
namespace {

using Pages = std::vector<proto::BackupPage>;

Result<void> check_pages(const Pages& pages) {
  BackupCompleteness completeness;
  for (const proto::BackupPage& page : pages) completeness.add_page(page);
  return completeness.check_complete();
}

// Expects a refusal without any run of rows of which one has a tag in `tags`, unless that leaves
// the intact `previous_pages`.
void expect_missing_runs_refused(const Pages& pages, std::string_view tags,
                                 const Pages& previous_pages = {}) {
  ASSERT_TRUE(is_ok(check_pages(pages)));
  for (const proto::BackupPage& page : pages) {
    for (int begin = 0; begin < page.records_size(); ++begin) {
      std::string removed_tags;
      for (int end = begin + 1; end <= page.records_size(); ++end) {
        removed_tags += page.records(end - 1).key().front();
        if (removed_tags.find_first_of(tags) == std::string::npos) continue;
        Pages truncated = pages;
        truncated[page.partition_id()].mutable_records()->DeleteSubrange(begin, end - begin);
        if (std::ranges::equal(truncated, previous_pages,
                               google::protobuf::util::MessageDifferencer::Equals))
          continue;
        ASSERT_TRUE(is_error(check_pages(truncated), ErrorCode::kCorruption))
            << "partition " << page.partition_id() << ", row " << begin << ": " << removed_tags;
      }
    }
  }
}

// Two partitions, with a backup after every command.
class BackupCompletenessTest : public testing::Test {
 protected:
  Pages take_backup() {
    Pages pages(partitions.size());
    for (PartitionId id = 0; id < pages.size(); ++id) {
      partitions[id].restart();
      pages[id].set_partition_id(id);
      pages[id].set_last_index(sequence == 0 ? 1 : 100);
      for (const auto& [key, value] : partitions[id].store.contents.get_records()) {
        proto::KeyValueRecord& record = *pages[id].add_records();
        record.set_key(key);
        record.set_value(value);
      }
    }
    return backups.emplace_back(pages);
  }

  // Returns the partition to its state in `pages`, as a recovery or a restore does.
  void roll_back_partition(PartitionId id, const Pages& pages) {
    for (const auto& [key, value] :
         MemoryGroupStore::Records(partitions[id].store.contents.get_records()))
      partitions[id].store.erase(key);
    for (const proto::KeyValueRecord& record : pages[id].records())
      partitions[id].store.put(record.key(), record.value());
    partitions[id].get_partition().handle_snapshot_installed();
    proto::PartitionCommand command;
    command.set_fence_epoch(3);
    get_value(partitions[id].apply(command));
  }

  SegmentId open_segment(PartitionId owner) {
    proto::SegmentCommand command;
    command.mutable_open_segment()->set_min_epoch(1);
    for (int index = 0; index < kShardCount; ++index)
      command.mutable_open_segment()->add_node_ids(index + 1);
    proto::OpenSegmentResponse response;
    EXPECT_TRUE(response.ParseFromString(partitions[owner].get_partition().apply_command(
        encode_segment_command(command.SerializeAsString()), {1})));
    return response.segment_id();
  }

  // Delivers the next messages of `record`, and returns the coordinator's next command.
  proto::PartitionCommand deliver_messages(const TransactionCoordinator& coordinator,
                                           const proto::CoordinatorRecord& record) {
    proto::PartitionCommand outcome;
    if (record.state() == proto::CoordinatorRecord::PREPARING) {
      const proto::Branch& branch = *record.branches().rbegin();
      proto::PartitionCommand command;
      *command.mutable_prepare_branch()->mutable_header() = coordinator.make_branch_header(branch);
      *command.mutable_prepare_branch()->mutable_transaction() = record.transaction();
      outcome.mutable_advance_transaction()->set_transaction_id(record.transaction_id());
      outcome.mutable_advance_transaction()->set_branch_id(branch.branch_id());
      *outcome.mutable_advance_transaction()->mutable_steps() =
          get_value(partitions[branch.partition_id()].apply<proto::BranchResponse>(command))
              .steps();
      return outcome;
    }
    outcome.mutable_complete_transaction()->set_transaction_id(record.transaction_id());
    for (const proto::Branch& branch : record.branches()) {
      proto::PartitionCommand command;
      proto::FinishBranchRequest& finish = *command.mutable_finish_branch();
      *finish.mutable_header() = coordinator.make_branch_header(branch);
      finish.set_is_committed(true);
      (*finish.mutable_transaction() = record.transaction()).clear_steps();
      for (const proto::TransactionStep& step : record.transaction().steps()) {
        if (step.branch_id() == branch.branch_id())
          *finish.mutable_transaction()->add_steps() = step;
      }
      outcome.mutable_complete_transaction()->mutable_steps()->MergeFrom(
          get_value(partitions[branch.partition_id()].apply<proto::BranchResponse>(command))
              .steps());
    }
    return outcome;
  }

  proto::InodeAttributes run_mutation(PartitionId id, proto::MutationRequest request,
                                      PartitionId inode_partition_id = 0) {
    TestPartition& partition = partitions[id];
    partition.inode_partition_id = inode_partition_id;
    ++sequence;
    request = add_session(std::move(request), 1, sequence, sequence, /*epoch=*/3);
    std::ignore = partition.apply_mutation(request);
    for (take_backup(); partition.get_statistics().transaction_count() > 0; take_backup()) {
      const TransactionCoordinator& coordinator = partition.get_partition().get_coordinator();
      const auto outcome = deliver_messages(coordinator, coordinator.get_records().begin()->second);
      take_backup();
      get_value(partition.apply(outcome));
    }
    return get_value(partition.apply_mutation(request)).attributes();
  }

  void append_to_file(const proto::InodeAttributes& file, PartitionId segment_owner) {
    run_mutation(get_inode_partition(file.inode_id()),
                 make_append(file, make_extent(10, 0, open_segment(segment_owner))));
  }

  void run_workload() {
    const auto local_file = run_mutation(0, make_create(kRootInodeId, "local"));
    const auto remote_file = run_mutation(0, make_create(kRootInodeId, "remote"), 1);
    const InodeId directory_id =
        run_mutation(0, make_mkdir(kRootInodeId, "directory"), 1).inode_id();
    append_to_file(local_file, 1);
    append_to_file(remote_file, 0);
    append_to_file(remote_file, 1);
    proto::MutationRequest request;
    request.mutable_set_extended_attribute()->set_inode_id(local_file.inode_id());
    request.mutable_set_extended_attribute()->set_name("user.name");
    request.mutable_set_extended_attribute()->set_value("value");
    run_mutation(0, request);
    run_mutation(1, make_link(directory_id, "link", local_file.inode_id()));
    run_mutation(0, make_rename(kRootInodeId, "remote", directory_id, "moved"));
    run_mutation(0, make_rename(kRootInodeId, "local", directory_id, "moved"));
    run_mutation(1, make_remove(directory_id, "link"));
    run_mutation(1, make_mkdir(directory_id, "child"), 0);
    run_mutation(1, make_rename(directory_id, "child", kRootInodeId, "child"));
    run_mutation(0, make_mkdir(kRootInodeId, "removed"), 1);
    run_mutation(0, make_remove(kRootInodeId, "removed", /*is_directory=*/true));
  }

  std::array<TestPartition, 2> partitions{TestPartition(0), TestPartition(1)};
  std::vector<Pages> backups;
  uint64_t sequence = 0;
};

TEST_F(BackupCompletenessTest, OnlyIntactBackupsPassAtEachStepOfATransaction) {
  EXPECT_TRUE(is_ok(check_pages(take_backup())));
  run_workload();
  for (size_t index = 1; index < backups.size(); ++index) {
    ASSERT_NO_FATAL_FAILURE(
        expect_missing_runs_refused(backups[index], "CDEIPRTXfhnps", backups[index - 1]))
        << "backup " << index;
  }
}

TEST_F(BackupCompletenessTest, MissingRunIsRefusedAfterARestore) {
  run_workload();
  for (const PartitionId id : {0, 1}) roll_back_partition(id, backups.back());
  expect_missing_runs_refused(take_backup(), "DEIPRTXfhnps");
}

TEST_F(BackupCompletenessTest, RowWithSeveralExtentsIsCountedAndRequired) {
  proto::PartitionCommand command;
  command.set_raise_format_version(kExtentRunsFeature.version);
  get_value(partitions[0].apply(command));
  const auto file = run_mutation(0, make_create(kRootInodeId, "log"));
  const SegmentId segment_id = open_segment(0);
  for (uint64_t index = 0; index < ExtentRun::kMaxExtentCount + 2; ++index)
    run_mutation(0, make_append(file, make_extent(10, 5 * index, segment_id)));
  ASSERT_EQ(partitions[0].store.count_keys(keys::kExtentTag), 2);
  expect_missing_runs_refused(take_backup(), "ER");
}

TEST_F(BackupCompletenessTest, BackupAfterALossyRecoveryPasses) {
  run_mutation(0, make_create(kRootInodeId, "first"));
  run_workload();
  const std::vector<Pages> earlier_backups = backups;
  for (const Pages& earlier_backup : earlier_backups) {
    for (const PartitionId id : {0, 1}) {
      roll_back_partition(id, earlier_backup);
      Pages pages = earlier_backups.back();
      pages[id] = take_backup()[id];
      EXPECT_TRUE(is_ok(check_pages(pages)));
    }
  }
}

// A scan that omits the newest level of the store returns an earlier state of the partition.
TEST_F(BackupCompletenessTest, PartitionThatLacksItsLatestRowsAndCountersIsRefused) {
  const auto file = run_mutation(0, make_create(kRootInodeId, "first"), 1);
  append_to_file(file, 0);
  const auto expect_outdated_partition_refused = [&](PartitionId id, const Pages& earlier_backup) {
    Pages pages = take_backup();
    pages[id] = earlier_backup[id];
    EXPECT_TRUE(is_error(check_pages(pages), ErrorCode::kCorruption));
  };
  const Pages before_create = take_backup();
  run_mutation(0, make_create(kRootInodeId, "second"), 1);
  for (const PartitionId id : {0, 1}) expect_outdated_partition_refused(id, before_create);
  const Pages before_append = take_backup();
  append_to_file(file, 0);
  expect_outdated_partition_refused(0, before_append);
}

TEST_F(BackupCompletenessTest, WrongDirectorySizePassesOnlyAfterAFence) {
  run_workload();
  const auto check_with_root_size = [&](int64_t size) {
    Pages pages = take_backup();
    for (proto::KeyValueRecord& record : *pages[0].mutable_records()) {
      if (record.key() != encode_key(keys::kInodeTag, kRootInodeId)) continue;
      proto::InodeRecord root;
      EXPECT_TRUE(root.ParseFromString(record.value()));
      root.mutable_attributes()->set_size(size);
      record.set_value(root.SerializeAsString());
    }
    return check_pages(pages);
  };
  for (const int64_t size : {-1, 9})
    EXPECT_TRUE(is_error(check_with_root_size(size), ErrorCode::kCorruption));
  roll_back_partition(0, backups.back());
  for (const int64_t size : {-1, 9}) EXPECT_TRUE(is_ok(check_with_root_size(size)));
}

// A scan that fails at the first row gives the same pages.
TEST_F(BackupCompletenessTest, UnusedNamespaceOfFormatVersion1WithALongLogPasses) {
  Pages pages = take_backup();
  pages[0].clear_records();
  ASSERT_TRUE(is_ok(check_pages(pages)));
  pages[0].set_last_index(100);
  check_known_issue(check_pages(pages).has_value(), "intact-backup-refused", pages[0].last_index());
}

}  // namespace
}  // namespace quorumfs
