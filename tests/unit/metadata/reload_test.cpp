// What apply reads from memory must equal what a restart rebuilds from the store. Two replicas get
// the same random commands, and one of them is reloaded after each.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <algorithm>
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
  uint64_t draw_number(const std::string& name) {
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
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const FieldDescriptor* field = message.GetDescriptor()->field(index);
      if (field->is_repeated() || (field->has_optional_keyword() && draw_below(6) != 0)) continue;
      switch (field->cpp_type()) {
        case FieldDescriptor::CPPTYPE_UINT64:
          reflection.SetUInt64(&message, field, draw_number(field->name()));
          break;
        case FieldDescriptor::CPPTYPE_UINT32:
          reflection.SetUInt32(&message, field, draw_number(field->name()));
          break;
        case FieldDescriptor::CPPTYPE_BOOL:
          // Most trees have the optional flags, and most requests lack the others.
          reflection.SetBool(&message, field,
                             (draw_below(10) == 0) != field->has_optional_keyword());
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

  proto::PartitionCommand draw_command() {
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
        for (const InodeId inode_id : list_unclaimed_files(running))
          command.mutable_delete_unclaimed_files()->add_inode_ids(inode_id);
        return command;
      default:
        while (!validate_mutation(*command.mutable_mutation() = draw_mutation(), 0, 1)) {
        }
        return command;
    }
  }

  static std::set<InodeId> list_unclaimed_files(const TestPartition& partition) {
    const auto ids =
        partition.get_tables().retained_files.list_unclaimed_files(UINT64_MAX, SIZE_MAX);
    return {ids.begin(), ids.end()};
  }

  // Returns the response of both replicas.
  Result<proto::MutationResponse> apply_to_both(const proto::PartitionCommand& command) {
    const auto format_result = [](const Result<proto::MutationResponse>& result) {
      return result ? result->SerializeAsString() : format_error(result.error());
    };
    Result<proto::MutationResponse> result = running.apply<proto::MutationResponse>(command);
    EXPECT_EQ(format_result(result),
              format_result(reloaded.apply<proto::MutationResponse>(command)));
    reloaded.restart();
    EXPECT_EQ(list_unclaimed_files(running), list_unclaimed_files(reloaded));
    return result;
  }

  std::vector<std::pair<std::string, std::string>> list_differing_rows() const {
    std::vector<std::pair<std::string, std::string>> rows;
    std::ranges::set_symmetric_difference(running.store.contents.get_records(),
                                          reloaded.store.contents.get_records(),
                                          std::back_inserter(rows));
    return rows;
  }

  void record_inode(const proto::InodeAttributes& inode) {
    if (inode.inode_id() == 0) return;
    if (!generations.contains(inode.inode_id()))
      (S_ISDIR(inode.mode()) ? directory_ids : file_ids).push_back(inode.inode_id());
    generations[inode.inode_id()] = inode.generation();
  }

  std::mt19937_64 random_engine{GetParam()};
  TestPartition running;
  TestPartition reloaded;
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
  proto::PartitionCommand command;
  command.set_raise_format_version(kMaxFeatureVersion);
  get_value(apply_to_both(command));
  int success_count = 0;
  for (int index = 0; index < kCommandCount; ++index) {
    command = draw_command();
    SCOPED_TRACE(fmt::format("command {}: {}", index, command.ShortDebugString()));
    const Result<proto::MutationResponse> result = apply_to_both(command);
    if (result && command.has_mutation()) {
      ++success_count;
      record_inode(result->attributes());
    }
    // Between flushes, the running replica applies commands to its caches.
    if (draw_below(8) == 0) {
      running.get_partition().flush_to_store();
      EXPECT_THAT(list_differing_rows(), testing::IsEmpty());
    }
    if (HasFailure()) return;
  }
  EXPECT_GT(success_count, kCommandCount / 10);
}

}  // namespace
}  // namespace quorumfs
