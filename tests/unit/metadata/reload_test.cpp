// What apply reads from memory must equal what a restart rebuilds from the store. Two replicas get
// the same random commands, and one of them is reloaded after each.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <random>

#include "metadata/operations/operation.h"
#include "support/seeds.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr int kCommandCount = 10'000;
// Commands name one of the most recent inodes, so that they meet in rare combinations.
constexpr size_t kRecentInodeCount = 3;
constexpr uint64_t kClientCount = 2;

std::set<InodeId> list_unclaimed_files(const TestPartition& partition) {
  const auto ids = partition.get_tables().retained_files.list_unclaimed_files(UINT64_MAX, SIZE_MAX);
  return {ids.begin(), ids.end()};
}

struct ReplicaPair {
  explicit ReplicaPair(PartitionId partition_id) : running(partition_id), reloaded(partition_id) {
    proto::PartitionCommand command;
    command.set_raise_format_version(kMaxFeatureVersion);
    get_value(apply_to_both(command));
  }

  // Returns the response of both replicas. proto::Empty keeps the fields of any other response.
  template <typename Response = proto::Empty>
  Result<Response> apply_to_both(const proto::PartitionCommand& command) {
    SCOPED_TRACE(command.ShortDebugString());
    const auto format_result = [](const Result<Response>& result) {
      return result ? result->SerializeAsString() : format_error(result.error());
    };
    Result<Response> result = running.apply<Response>(command);
    EXPECT_EQ(format_result(result), format_result(reloaded.apply<Response>(command)));
    reloaded.restart();
    EXPECT_EQ(list_unclaimed_files(running), list_unclaimed_files(reloaded));
    return result;
  }

  void expect_equal_rows() {
    running.get_partition().flush_to_store();
    std::vector<std::pair<std::string, std::string>> differing_rows;
    std::ranges::set_symmetric_difference(running.store.contents.get_records(),
                                          reloaded.store.contents.get_records(),
                                          std::back_inserter(differing_rows));
    EXPECT_THAT(differing_rows, testing::IsEmpty());
  }

  TestPartition running;
  TestPartition reloaded;
};

class ReloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  uint64_t draw_below(uint64_t bound) { return random_engine() % bound; }
  InodeId draw_recent(const std::vector<InodeId>& inode_ids) {
    return inode_ids[inode_ids.size() - 1 -
                     (draw_below(4) != 0
                          ? 0
                          : draw_below(std::min(inode_ids.size(), kRecentInodeCount)))];
  }
  InodeId draw_directory() {
    return draw_below(4) != 0 ? kRootInodeId : draw_recent(directory_ids);
  }
  InodeId draw_inode() { return draw_below(8) == 0 ? draw_directory() : draw_recent(file_ids); }

  // Chooses by the field's name, so that a new field or operation is covered without a change here.
  virtual uint64_t draw_number(const std::string& name) {
    if (name.ends_with("directory_id")) return draw_directory();
    if (name == "inode_id") return last_inode_id = draw_inode();
    if (name == "generation") return generations[last_inode_id];
    if (name.ends_with("client_id") || name == "holder_id") return 1 + draw_below(kClientCount);
    if (name.starts_with("expected_")) return draw_below(4) == 0 ? draw_inode() : 0;
    if (name.ends_with("_id")) return draw_inode();
    if (name == "mode") return (draw_below(8) == 0 ? S_IFDIR : S_IFREG) | 0755;
    return draw_below(4);
  }

  void fill_message(Message& message) {
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index)
      fill_field(message, message.GetDescriptor()->field(index));
  }

  virtual void fill_field(Message& message, const FieldDescriptor* field) {
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    if (field->is_repeated() || (field->has_optional_keyword() && draw_below(6) != 0)) return;
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT64:
        reflection.SetUInt64(&message, field, draw_number(field->name()));
        break;
      case FieldDescriptor::CPPTYPE_UINT32:
        reflection.SetUInt32(&message, field, draw_number(field->name()));
        break;
      case FieldDescriptor::CPPTYPE_BOOL:
        // Most trees have the optional flags, and most requests lack the others.
        reflection.SetBool(&message, field, (draw_below(10) == 0) != field->has_optional_keyword());
        break;
      case FieldDescriptor::CPPTYPE_ENUM:
        reflection.SetEnumValue(&message, field,
                                static_cast<int>(draw_below(field->enum_type()->value_count())));
        break;
      case FieldDescriptor::CPPTYPE_STRING:
        if (field->name().ends_with("name"))
          reflection.SetString(&message, field, fmt::format("user.{}", draw_below(2)));
        break;
      case FieldDescriptor::CPPTYPE_MESSAGE:
        fill_message(*reflection.MutableMessage(&message, field));
        break;
      default:
        break;
    }
  }

  proto::MutationRequest draw_mutation() {
    proto::MutationRequest request;
    const auto* operations = proto::MutationRequest::GetDescriptor()->FindOneofByName("operation");
    const FieldDescriptor* operation =
        operations->field(static_cast<int>(draw_below(operations->field_count())));
    fill_message(*proto::MutationRequest::GetReflection()->MutableMessage(&request, operation));
    ++sequence;
    if (request.has_commit_write()) {
      proto::Extent& extent = *request.mutable_commit_write()->add_extents();
      extent.set_segment_id(1 + draw_below(2));
      extent.set_fragment_offset(sequence * 64);
      extent.set_length(2);
      extent.set_stripe_length(2);
    } else if (request.has_remove_entries()) {
      request.mutable_remove_entries()->add_names(fmt::format("user.{}", draw_below(2)));
    }
    return add_session(std::move(request), 1 + draw_below(kClientCount), sequence, sequence);
  }

  proto::PartitionCommand draw_command(PartitionId partition_id) {
    proto::PartitionCommand command;
    switch (draw_below(60)) {
      case 0:
      case 1: {
        proto::UpdateClaimsRequest& request = *command.mutable_update_claims();
        request.set_holder_id(draw_number("holder_id"));
        request.set_sequence(++claim_sequences[request.holder_id()]);
        fill_message(*request.add_changes());
        request.mutable_changes(0)->set_is_claimed(draw_below(2) == 0);
        return command;
      }
      case 2:
        command.set_release_claims_holder_id(draw_number("holder_id"));
        return command;
      case 3:
        command.set_release_locks_client_id(draw_number("client_id"));
        return command;
      case 4:
        command.mutable_collect_garbage();
        return command;
      case 5:
        command.mutable_delete_unclaimed_files();
        for (const InodeId inode_id : list_unclaimed_files(partitions[partition_id].running))
          command.mutable_delete_unclaimed_files()->add_inode_ids(inode_id);
        return command;
      default:
        while (!validate_mutation(*command.mutable_mutation() = draw_mutation(), partition_id,
                                  partitions.size())) {
        }
        return command;
    }
  }

  void record_inode(const proto::InodeAttributes& inode) {
    if (inode.inode_id() == 0) return;
    if (!generations.contains(inode.inode_id()))
      (S_ISDIR(inode.mode()) ? directory_ids : file_ids).push_back(inode.inode_id());
    generations[inode.inode_id()] = inode.generation();
  }

  std::mt19937_64 random_engine{GetParam()};
  std::deque<ReplicaPair> partitions;
  std::vector<InodeId> directory_ids{kRootInodeId};
  std::vector<InodeId> file_ids{kRootInodeId};
  std::map<InodeId, uint64_t> generations;
  std::map<uint64_t, uint64_t> claim_sequences;
  InodeId last_inode_id = 0;
  uint64_t sequence = 0;
};

INSTANTIATE_TEST_SUITE_P(Seed, ReloadTest, testing::ValuesIn(get_test_seeds(30)),
                         testing::PrintToStringParamName());

TEST_P(ReloadTest, ReloadedReplicaHasTheSameResultsAndRows) {
  ReplicaPair& partition = partitions.emplace_back(0);
  int success_count = 0;
  for (int index = 0; index < kCommandCount; ++index) {
    const proto::PartitionCommand command = draw_command(0);
    const auto result = partition.apply_to_both<proto::MutationResponse>(command);
    if (result && command.has_mutation()) {
      ++success_count;
      record_inode(result->attributes());
    }
    // Between flushes, the running replica applies commands to its caches.
    if (draw_below(8) == 0) partition.expect_equal_rows();
    ASSERT_FALSE(HasFailure()) << "command " << index << ": " << command.ShortDebugString();
  }
  EXPECT_GT(success_count, kCommandCount / 10);
}

// Adds transactions between two partitions, snapshots, and the commands that leaders propose.
class TwoPartitionReloadTest : public ReloadTest {
 protected:
  using Command = proto::PartitionCommand;
  using Record = proto::CoordinatorRecord;

  uint64_t get_cut_id() { return partitions[0].running.get_tables().header.cut_id(); }

  uint64_t draw_number(const std::string& name) override {
    if (name == "volume_id") return kRootVolumeId;
    if (name == "snapshot_id") return draw_below(get_cut_id() + 1);
    if (name == "watermark") return ++session_epoch - draw_below(2);
    return ReloadTest::draw_number(name);
  }

  void fill_field(Message& message, const FieldDescriptor* field) override {
    if (!field->is_repeated() || !is_drawing_leader_command) {
      const auto* oneof = field->real_containing_oneof();
      if (oneof == nullptr || draw_below(field->index_in_oneof() + 1) == 0)
        ReloadTest::fill_field(message, field);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE && draw_below(3) != 0) {
      fill_message(*message.GetReflection()->AddMessage(&message, field));
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64 && draw_below(2) == 0) {
      message.GetReflection()->AddUInt64(&message, field, draw_inode());
    }
  }

  void apply_client_command(PartitionId partition_id) {
    Command command = draw_command(partition_id);
    if (command.has_mutation())
      command.mutable_mutation()->mutable_session()->set_epoch(session_epoch);
    command.set_inode_partition_id(draw_below(partitions.size()));
    command.set_checked_cut_id(draw_below(8) == 0 ? 0 : get_cut_id() + 1);
    command.set_keeps_expired_writers(draw_below(8) == 0);
    const auto result = partitions[partition_id].apply_to_both<proto::MutationResponse>(command);
    if (result && command.has_mutation()) record_inode(result->attributes());
  }

  void apply_leader_command(PartitionId partition_id) {
    constexpr std::array kFieldNames = {
        "expire_sessions",    "swap_extents", "clear_hints",         "update_watcher_records",
        "update_read_leases", "count_usage",  "set_exceeded_quotas", "raise_merge_cursor"};
    Command command;
    is_drawing_leader_command = true;
    ReloadTest::fill_field(command, Command::GetDescriptor()->FindFieldByName(
                                        kFieldNames[draw_below(kFieldNames.size())]));
    is_drawing_leader_command = false;
    std::ignore = partitions[partition_id].apply_to_both(command);
  }

  // Each partition in turn prepares a round, then cuts it, and then deletes a recent snapshot.
  void advance_snapshot_round() {
    const uint64_t step = round_step_count++ % 6;
    const uint64_t round_id = (round_step_count - 1) / 6 + 1;
    Command command;
    proto::UpdateSnapshotStateRequest& update =
        *command.mutable_snapshot_command()->mutable_update_state();
    if (step < 4) {
      update.mutable_prepared_round()->set_round_id(round_id);
      update.mutable_prepared_round()->add_volume_ids(kRootVolumeId);
      if (step >= 2) update.set_cut_id(round_id);
    } else {
      update.add_deleted_snapshots()->set_snapshot_id(round_id -
                                                      draw_below(std::min<uint64_t>(round_id, 3)));
    }
    get_value(partitions[step % 2].apply_to_both(command));
    command.mutable_snapshot_command()->mutable_erase_unused_rows();
    get_value(partitions[draw_below(partitions.size())].apply_to_both(command));
  }

  // Takes the next step of TransactionDriver for one unfinished transaction.
  void advance_transaction(ReplicaPair& partition) {
    const TransactionCoordinator& coordinator = partition.running.get_partition().get_coordinator();
    const TransactionCoordinator::Records& records = coordinator.get_records();
    if (records.empty()) return;
    const Record record = std::next(records.begin(), draw_below(records.size()))->second;
    Command outcome;
    if (record.state() == Record::PREPARING) {
      outcome = prepare_last_branch(coordinator, record);
    } else if (record.state() == Record::AWAITING_LEASES) {
      outcome.set_commit_transaction_id(record.transaction_id());
    } else {
      outcome = finish_branches(coordinator, record);
    }
    // After a change of the leader, the branches get their requests again.
    if (draw_below(8) == 0) return;
    get_value(partition.apply_to_both(outcome));
    if (record.state() != Record::COMMITTING) return;
    ++committed_transaction_count;
    Command repetition;
    *repetition.mutable_mutation() = record.transaction().request();
    const auto result = partition.apply_to_both<proto::MutationResponse>(repetition);
    if (result) record_inode(result->attributes());
  }

  Command prepare_last_branch(const TransactionCoordinator& coordinator, const Record& record) {
    const proto::Branch& branch = *record.branches().rbegin();
    Command prepare;
    *prepare.mutable_prepare_branch()->mutable_header() = coordinator.make_branch_header(branch);
    *prepare.mutable_prepare_branch()->mutable_transaction() = record.transaction();
    const auto response =
        partitions[branch.partition_id()].apply_to_both<proto::BranchResponse>(prepare);
    Command command;
    proto::AdvanceTransaction& advance = *command.mutable_advance_transaction();
    advance.set_transaction_id(record.transaction_id());
    advance.set_branch_id(branch.branch_id());
    if (response) {
      command.set_cut_id(response->cut_id());
      *advance.mutable_steps() = response->steps();
    } else {
      *advance.mutable_error() = make_error_record(response.error());
    }
    return command;
  }

  Command finish_branches(const TransactionCoordinator& coordinator, const Record& record) {
    Command command;
    command.mutable_complete_transaction()->set_transaction_id(record.transaction_id());
    for (const proto::Branch& branch : record.branches()) {
      Command finish;
      proto::FinishBranchRequest& request = *finish.mutable_finish_branch();
      *request.mutable_header() = coordinator.make_branch_header(branch);
      request.set_is_committed(record.state() == Record::COMMITTING);
      if (request.is_committed()) {
        *request.mutable_transaction() = record.transaction();
        request.mutable_transaction()->clear_steps();
        for (const proto::TransactionStep& step : record.transaction().steps()) {
          if (step.branch_id() == branch.branch_id())
            *request.mutable_transaction()->add_steps() = step;
        }
      }
      const proto::BranchResponse response =
          get_value(partitions[branch.partition_id()].apply_to_both<proto::BranchResponse>(finish));
      if (!record.is_result_published())
        command.mutable_complete_transaction()->mutable_steps()->MergeFrom(response.steps());
    }
    return command;
  }

  bool is_drawing_leader_command = false;
  Epoch session_epoch = 1;
  uint64_t round_step_count = 0;
  int committed_transaction_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Seed, TwoPartitionReloadTest, testing::ValuesIn(get_test_seeds(6)),
                         testing::PrintToStringParamName());

TEST_P(TwoPartitionReloadTest, ReloadedReplicasHaveTheSameResultsAndRows) {
  for (const PartitionId partition_id : {0, 1}) partitions.emplace_back(partition_id);
  for (int index = 0; index < kCommandCount; ++index) {
    const PartitionId partition_id = draw_below(partitions.size());
    const uint64_t choice = draw_below(100);
    if (choice < 50) {
      apply_client_command(partition_id);
    } else if (choice < 55) {
      apply_leader_command(partition_id);
    } else if (choice < 57) {
      advance_snapshot_round();
    } else {
      advance_transaction(partitions[partition_id]);
    }
    if (draw_below(8) == 0) partitions[partition_id].expect_equal_rows();
    ASSERT_FALSE(HasFailure()) << "step " << index;
  }
  EXPECT_GT(committed_transaction_count, 0);
  EXPECT_GT(get_cut_id(), 0);
}

}  // namespace
}  // namespace quorumfs
