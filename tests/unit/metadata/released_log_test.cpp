// Applies random logs in the formats of earlier releases. The expected checksums are those of the
// state machine of version 0.5.0, so a different one means that an upgraded replica would diverge.
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <deque>
#include <random>

#include "metadata/state/partition.h"
#include "replication/memory_group_store.h"
#include "support/metadata_requests.h"

namespace quorumfs {
namespace {

using Command = proto::PartitionCommand;
using Record = proto::CoordinatorRecord;

constexpr PartitionId kPartitionCount = 3;

// Acts as the leaders of version 0.`minor_version`.0, and checksums the results and the stores.
class ReleasedLogGenerator {
 public:
  ReleasedLogGenerator(int minor_version, uint64_t seed, boost::crc_32_type& checksum)
      : minor_version_(minor_version), random_engine_(seed), checksum_(checksum) {
    for (PartitionId id = 0; id < kPartitionCount; ++id) partitions_.emplace_back(id, stores_[id]);
    inodes_.emplace_back().set_inode_id(kRootInodeId);
    inodes_.back().set_generation(1);
  }

  void apply_random_commands(int count) {
    for (int i = 0; i < count; ++i) apply_random_command();
    record_rows(/*includes_sessions=*/false);
  }

  // Also requests write leases, and adds the commands that interact with them. A replica can have
  // flushed after any entry, so this checksums all rows after each step, including the sessions.
  void apply_commands_with_leases(int count) {
    requests_leases_ = true;
    for (int i = 0; i < count; ++i) {
      const uint64_t choice = draw_below(10);
      if (choice == 0) {
        apply_maintenance_command(draw_inode());
      } else if (choice < 3 && !lease_grants_.empty()) {
        apply_write_lease_command();
      } else {
        apply_random_command();
      }
      record_rows(/*includes_sessions=*/true);
    }
  }

  // A recovery leaves orphaned branches, and entries without an inode.
  void apply_commands_and_recover_partition(int count) {
    const PartitionId partition_id = draw_below(kPartitionCount);
    const MemoryGroupStore old_store = stores_[partition_id];
    apply_random_commands(count);
    stores_[partition_id] = old_store;
    partitions_[partition_id].handle_snapshot_installed();
    Command command;
    command.set_fence_epoch(++epoch_);
    // The boolean field 30.
    if (minor_version_ >= 4) command.MergeFromString("\xf0\x01\x01");
    if (minor_version_ >= 5) command.mutable_namespace_repair();
    if (requests_leases_) command.set_discards_write_leases(draw_below(2) == 0);
    apply_command(partition_id, command);
  }

 private:
  uint64_t draw_below(uint64_t limit) { return random_engine_() % limit; }
  std::string draw_name() { return std::to_string(draw_below(4)); }
  // Returns one of the last `max_count` results, whose inodes are more often alive.
  template <typename Value>
  const Value& draw_recent(const std::vector<Value>& results, size_t max_count) {
    return results.rbegin()[draw_below(std::min(results.size(), max_count))];
  }
  const proto::InodeAttributes& draw_inode() { return draw_recent(inodes_, 8); }
  InodeId draw_directory() {
    if (directory_ids_.empty() || draw_below(4) == 0) return kRootInodeId;
    return draw_recent(directory_ids_, 4);
  }

  SegmentId draw_segment_id() {
    const Epoch epoch = epoch_ - 1 + draw_below(3);
    return make_segment_id(0, epoch, 1 + draw_below(2));
  }

  proto::LeasedSegment draw_leased_segment() {
    proto::LeasedSegment segment;
    segment.set_segment_id(draw_segment_id());
    segment.set_start_offset(fragment_offset_);
    segment.add_node_ids(1);
    segment.add_incarnations(2);
    return segment;
  }

  void apply_random_command() {
    const uint64_t choice = draw_below(10);
    if (choice < 4) {
      apply_mutation(draw_below(2) == 0 ? draw_entry_mutation() : draw_inode_mutation());
    } else if (choice < 9) {
      continue_transaction(draw_below(kPartitionCount));
    } else {
      apply_leader_command(draw_inode().inode_id());
    }
  }

  proto::MutationRequest draw_entry_mutation() {
    const InodeId directory_id = draw_directory();
    const InodeId target_id = draw_directory();
    const std::string name = draw_name();
    const uint64_t variant = draw_below(4);
    switch (draw_below(9)) {
      case 0:
        return make_create(directory_id, name, S_IFDIR | (variant == 0 ? 02755 : 0755));
      case 1:
        return make_link(directory_id, name, draw_inode().inode_id());
      case 2:
      case 3:
        return make_create(directory_id, name, S_IFREG | 06755,
                           static_cast<proto::ExistingFileAction>(variant));
      case 4:
      case 5:
        return make_remove(directory_id, name, variant == 0);
      default:
        return make_rename(directory_id, name, target_id, draw_name(), variant == 0);
    }
  }

  proto::MutationRequest draw_inode_mutation() {
    const proto::InodeAttributes inode = draw_inode();
    const uint64_t offset = draw_below(2000);
    const uint32_t length = 1 + draw_below(500);
    const uint64_t flags = draw_below(16);
    proto::MutationRequest request;
    switch (draw_below(8)) {
      case 0:
        return make_truncate(inode.inode_id(), flags < 4 ? 0 : offset);
      case 1:
        request = make_chmod(inode.inode_id(), draw_below(010000));
        if (flags % 2 == 0) request.mutable_set_attributes()->clear_mode();
        if (flags % 3 == 0) request.mutable_set_attributes()->set_required_uid(0);
        request.mutable_set_attributes()->set_uid(flags / 8);
        request.mutable_set_attributes()->set_is_buffered(flags < 6);
        request.mutable_set_attributes()->set_clears_set_id_bits(flags < 4);
        return request;
      case 2:
        request.mutable_allocate_range()->set_inode_id(inode.inode_id());
        request.mutable_allocate_range()->set_offset(offset);
        request.mutable_allocate_range()->set_length(length);
        request.mutable_allocate_range()->set_keeps_size(flags % 2 == 0);
        request.mutable_allocate_range()->set_clears_range(flags % 3 == 0);
        request.mutable_allocate_range()->set_clears_set_id_bits(flags < 4);
        return request;
      case 3:
        request.mutable_set_extended_attribute()->set_inode_id(inode.inode_id());
        request.mutable_set_extended_attribute()->set_name(draw_name());
        request.mutable_set_extended_attribute()->set_must_create(flags % 4 == 0);
        request.mutable_set_extended_attribute()->set_must_replace(flags % 4 == 1);
        if (flags < 12) request.mutable_set_extended_attribute()->set_value(std::to_string(offset));
        return request;
      case 4:
        return make_lock(inode.inode_id(), static_cast<proto::LockType>(flags % 3), offset,
                         offset + length);
      default:
        request = make_write(inode, offset, make_extent(length, ++fragment_offset_));
        request.mutable_commit_write()->set_is_append(flags % 2 == 0);
        request.mutable_commit_write()->set_clears_set_id_bits(flags < 4);
        for (size_t i = 0; flags == 5 && i < ExtentMap::kRemovalLimit + 50; ++i) {
          *request.mutable_commit_write()->add_extents() = make_extent(1, ++fragment_offset_);
        }
        if (flags >= 14) request.add_required_lock_owners()->set_owner(1);
        return request;
    }
  }

  void apply_mutation(proto::MutationRequest request) {
    const PartitionId partition_id = get_mutation_partition(request);
    request = add_session(std::move(request), 1 + draw_below(2), ++sequence_, 1, epoch_);
    if (requests_leases_) add_lease_request(request);
    // The boolean fields 16, 50 and 51.
    const bool changes_entries = !find_mutated_handle(request);
    if (minor_version_ >= 4 && changes_entries) request.MergeFromString("\x80\x01\x01");
    if (minor_version_ >= 4 && (changes_entries || request.has_set_attributes()))
      request.MergeFromString("\x90\x03\x01");
    if (minor_version_ >= 5 && changes_entries) request.MergeFromString("\x98\x03\x01");
    Command command;
    *command.mutable_mutation() = request;
    command.set_inode_partition_id(draw_below(kPartitionCount));
    apply_command<proto::MutationResponse>(partition_id, command);
    if (draw_below(20) == 0) {
      command.mutable_mutation()->mutable_abort_mutation();
      apply_command<proto::MutationResponse>(partition_id, command);
    }
    record_session_result(partition_id, request.session());
  }

  void add_lease_request(proto::MutationRequest& request) {
    if (request.has_commit_write()) {
      request.mutable_commit_write()->mutable_extents(0)->set_segment_id(draw_segment_id());
    } else if (!request.has_create_inode()) {
      return;
    } else if (draw_below(8) != 0) {
      // A file with a set-id bit gets no lease.
      request.mutable_create_inode()->set_mode(request.create_inode().mode() &
                                               ~(S_ISUID | S_ISGID));
    }
    if (draw_below(3) == 0) return;
    request.mutable_requested_lease()->set_lease_id(sequence_);
    *request.mutable_requested_lease()->add_segments() = draw_leased_segment();
  }

  // Revokes, renews or ends a recent lease, which may have ended before.
  void apply_write_lease_command() {
    const proto::InodeAttributes& file = draw_recent(lease_grants_, 3);
    const PartitionId partition_id = get_inode_partition(file.inode_id());
    Command command;
    if (draw_below(4) == 0) {
      command.mutable_revoke_write_lease()->set_inode_id(file.inode_id());
      command.mutable_revoke_write_lease()->set_lease_id(file.write_lease_id());
      command.mutable_revoke_write_lease()->set_is_blocked(draw_below(4) != 0);
      apply_command(partition_id, command);
      return;
    }
    proto::CommitLeasedWritesRequest& request = *command.mutable_commit_leased_writes();
    request.set_inode_id(file.inode_id());
    request.set_lease_id(file.write_lease_id());
    const uint64_t extent_count = draw_below(8);
    for (uint64_t i = draw_below(2); i < extent_count; ++i) {
      *request.add_extents() =
          make_extent(10, ++fragment_offset_, draw_segment_id(), file.size() + 10 * i);
    }
    request.set_mtime_ns(draw_below(2));
    request.set_ends_lease(draw_below(5) == 0);
    if (request.ends_lease()) {
      request.set_keeps_final_size(draw_below(4) != 0);
      if (draw_below(2) == 0) request.set_incomplete_offset(file.size());
    } else {
      request.set_renewal_sequence(draw_below(4));
      *request.add_segments() = draw_leased_segment();
    }
    apply_command(partition_id, command);
  }

  void apply_maintenance_command(const proto::InodeAttributes& inode) {
    const PartitionId partition_id = get_inode_partition(inode.inode_id());
    Command command;
    switch (draw_below(8)) {
      case 0:
        command.mutable_expire_sessions()->set_watermark(epoch_ - draw_below(2));
        break;
      case 1:
        command.set_raise_commit_watermark(epoch_ - draw_below(2));
        break;
      case 2: {
        command.mutable_update_claims()->set_holder_id(1 + draw_below(2));
        command.mutable_update_claims()->set_sequence(1 + draw_below(2));
        proto::ClaimChange& change = *command.mutable_update_claims()->add_changes();
        change.set_inode_id(inode.inode_id());
        change.set_generation(inode.generation());
        change.set_is_claimed(true);
        break;
      }
      case 3:
        command.set_release_claims_holder_id(1 + draw_below(2));
        break;
      default:
        *command.mutable_swap_extents() = draw_extent_swap(inode.inode_id());
    }
    apply_command(partition_id, command);
  }

  proto::SwapExtentsRequest draw_extent_swap(InodeId inode_id) {
    proto::SwapExtentsRequest request;
    request.set_inode_id(inode_id);
    const PartitionTables& tables = partitions_[get_inode_partition(inode_id)].get_tables();
    proto::InodeRecord buffer;
    const proto::InodeRecord* inode = tables.inodes.find_inode(inode_id, buffer);
    if (inode == nullptr) return request;
    tables.extent_map.scan_range(*inode, {0, UINT64_MAX}, [&](const FileExtent& extent) {
      extent.copy_to_proto(*request.add_expected_extents());
      *request.add_replacement_extents() =
          make_extent(extent.length, ++fragment_offset_, draw_segment_id(), extent.file_offset);
      return false;
    });
    return request;
  }

  void continue_transaction(PartitionId partition_id) {
    const TransactionCoordinator& coordinator = partitions_[partition_id].get_coordinator();
    const TransactionCoordinator::Records& records = coordinator.get_records();
    if (records.empty()) return;
    const Record record = std::next(records.begin(), draw_below(records.size()))->second;
    Command command;
    if (record.state() == Record::AWAITING_LEASES) {
      command.set_commit_transaction_id(record.transaction_id());
    } else if (record.state() == Record::PREPARING) {
      *command.mutable_advance_transaction() = prepare_last_branch(coordinator, record);
    } else {
      *command.mutable_complete_transaction() = finish_branches(coordinator, record);
    }
    apply_command(partition_id, command);
    record_session_result(partition_id, record.transaction().request().session());
  }

  proto::AdvanceTransaction prepare_last_branch(const TransactionCoordinator& coordinator,
                                                const Record& record) {
    const proto::Branch& branch = *record.branches().rbegin();
    Command command;
    *command.mutable_prepare_branch()->mutable_header() = coordinator.make_branch_header(branch);
    *command.mutable_prepare_branch()->mutable_transaction() = record.transaction();
    const auto response = apply_command<proto::BranchResponse>(branch.partition_id(), command);
    proto::AdvanceTransaction advance;
    advance.set_transaction_id(record.transaction_id());
    advance.set_branch_id(branch.branch_id());
    if (response) *advance.mutable_steps() = response->steps();
    if (!response) *advance.mutable_error() = make_error_record(response.error());
    return advance;
  }

  proto::CompleteTransaction finish_branches(const TransactionCoordinator& coordinator,
                                             const Record& record) {
    proto::CompleteTransaction complete;
    complete.set_transaction_id(record.transaction_id());
    for (const proto::Branch& branch : record.branches()) {
      Command command;
      proto::FinishBranchRequest& finish = *command.mutable_finish_branch();
      *finish.mutable_header() = coordinator.make_branch_header(branch);
      finish.set_is_committed(record.state() == Record::COMMITTING);
      proto::Transaction& transaction = *finish.mutable_transaction() = record.transaction();
      transaction.clear_steps();
      for (const proto::TransactionStep& step : record.transaction().steps()) {
        if (step.branch_id() == branch.branch_id()) *transaction.add_steps() = step;
      }
      complete.mutable_steps()->MergeFrom(
          apply_command<proto::BranchResponse>(branch.partition_id(), command)->steps());
    }
    return complete;
  }

  void apply_leader_command(InodeId inode_id) {
    const PartitionId partition_id = get_inode_partition(inode_id);
    Command command;
    switch (draw_below(8)) {
      case 0:
        command.mutable_collect_garbage();
        break;
      case 1:
        command.mutable_delete_unclaimed_files()->add_inode_ids(inode_id);
        break;
      case 2:
        // Only 0.3.0 wrote this command, so it never met a file that a later recovery retained
        // twice.
        command.set_delete_retained_before_ns(minor_version_ == 3 || epoch_ == 1 ? log_index_ : 0);
        break;
      case 3:
        command.set_release_locks_client_id(1);
        break;
      case 4:
        command.mutable_clear_hints()->add_files()->set_inode_id(inode_id);
        break;
      case 5:
        if (requests_leases_ && std::ranges::count(directory_ids_, inode_id) > 0) {
          command.mutable_update_read_leases()->add_added_directory_ids(inode_id);
        } else {
          command.mutable_update_read_leases()->add_added_file_ids(inode_id);
        }
        break;
      default:
        command.mutable_update_read_leases();
        for (const auto& [leased_id, is_directory] :
             partitions_[partition_id].get_tables().read_leases.get_inodes()) {
          command.mutable_update_read_leases()->add_removed_inode_ids(leased_id);
        }
    }
    apply_command(partition_id, command);
  }

  template <typename Response = proto::Empty>
  Result<Response> apply_command(PartitionId partition_id, Command command) {
    // The leaders' clocks differ.
    command.set_time_ns(++log_index_ + 10 * int64_t{partition_id});
    return record_result<Response>(partitions_[partition_id].apply_command(
        '\x01' + command.SerializeAsString(), {static_cast<uint64_t>(log_index_)}));
  }

  void record_session_result(PartitionId partition_id, const proto::SessionHeader& session) {
    const auto result = partitions_[partition_id].get_tables().sessions.find_result(session);
    if (!result || !result->has_value()) return;
    const auto response = record_result<proto::MutationResponse>(**result);
    if (!response || !response->has_attributes()) return;
    inodes_.push_back(response->attributes());
    if (inodes_.back().write_lease_id() != 0) lease_grants_.push_back(inodes_.back());
    if (response->is_created() && S_ISDIR(inodes_.back().mode()))
      directory_ids_.push_back(inodes_.back().inode_id());
  }

  template <typename Response>
  Result<Response> record_result(const std::string& result) {
    Result<Response> response = decode_result<Response>(result);
    add_to_checksum(response ? result : std::to_string(static_cast<int>(response.error().code)));
    return response;
  }

  void record_rows(bool includes_sessions) {
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      partitions_[id].flush_to_store();
      for (const auto& [key, value] : stores_[id].get_records()) {
        if (includes_sessions || key[0] != keys::kSessionTag) add_to_checksum(key + value);
      }
    }
  }

  void add_to_checksum(const std::string& bytes) {
    checksum_.process_bytes(bytes.data(), bytes.size());
  }

  int minor_version_;
  std::mt19937_64 random_engine_;
  boost::crc_32_type& checksum_;
  std::array<MemoryGroupStore, kPartitionCount> stores_;
  std::deque<Partition> partitions_;
  std::vector<proto::InodeAttributes> inodes_;
  std::vector<InodeId> directory_ids_;
  std::vector<proto::InodeAttributes> lease_grants_;
  bool requests_leases_ = false;
  int64_t log_index_ = 0;
  uint64_t sequence_ = 0;
  Epoch epoch_ = 1;
  uint32_t fragment_offset_ = 0;
};

uint32_t compute_replay_checksum(int minor_version) {
  boost::crc_32_type checksum;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    ReleasedLogGenerator generator(minor_version, seed, checksum);
    for (int round = 0; round < 10; ++round) generator.apply_random_commands(1000);
  }
  return checksum.checksum();
}

uint32_t compute_checksum_with_recoveries(int minor_version) {
  boost::crc_32_type checksum;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    ReleasedLogGenerator generator(minor_version, seed, checksum);
    for (int round = 0; round < 10; ++round) {
      generator.apply_random_commands(200);
      generator.apply_commands_and_recover_partition(100);
    }
  }
  return checksum.checksum();
}

uint32_t compute_checksum_with_leases(int minor_version) {
  boost::crc_32_type checksum;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    ReleasedLogGenerator generator(minor_version, seed, checksum);
    for (int round = 0; round < 5; ++round) {
      generator.apply_commands_with_leases(150);
      generator.apply_commands_and_recover_partition(10);
    }
  }
  return checksum.checksum();
}

TEST(ReleasedLogTest, LogOfVersion03GivesTheReleasedState) {
  EXPECT_EQ(compute_replay_checksum(3), 2026778967U);
}

TEST(ReleasedLogTest, LogOfVersion04GivesTheReleasedState) {
  EXPECT_EQ(compute_replay_checksum(4), 2492437725U);
}

TEST(ReleasedLogTest, LogOfVersion05GivesTheReleasedState) {
  EXPECT_EQ(compute_replay_checksum(5), 3933084019U);
}

TEST(ReleasedLogTest, LogsWithRecoveriesGiveTheReleasedState) {
  EXPECT_EQ(compute_checksum_with_recoveries(3), 636517387U);
  EXPECT_EQ(compute_checksum_with_recoveries(4), 198794904U);
  EXPECT_EQ(compute_checksum_with_recoveries(5), 4151210317U);
}

TEST(ReleasedLogTest, LogsWithLeasesGiveTheReleasedState) {
  EXPECT_EQ(compute_checksum_with_leases(4), 3553704613U);
  EXPECT_EQ(compute_checksum_with_leases(5), 562355433U);
}

}  // namespace
}  // namespace quorumfs
