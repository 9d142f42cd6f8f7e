// Applies random commands to two partitions, of which only one activates extent runs. Every reader
// must get the same extents from both, and those must lead to the bytes of a model of the files.
#include <gmock/gmock.h>

#include <random>

#include "io/runtime/event_loop.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/queries/consistency_queries.h"
#include "metadata/snapshots/snapshot_queries.h"
#include "support/seeds.h"
#include "unit/metadata/test_partition.h"

namespace quorumfs {
namespace {

// Each written byte has its own id. A hole has 0.
using ByteIds = std::vector<uint32_t>;
using Reference = std::pair<InodeId, FileExtent>;

struct ModelFile {
  proto::InodeAttributes attributes;
  ByteIds bytes;
};
using ModelFiles = std::map<std::string, ModelFile>;

auto get_sort_key(const Reference& reference) {
  const auto& [inode_id, extent] = reference;
  return std::tuple(inode_id, extent.file_offset, extent.length, extent.segment_id,
                    extent.fragment_offset, extent.stripe_data_offset);
}

class ExtentModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kStepCount = 400;
  static constexpr int kNameCount = 4;
  static constexpr int kOpenSegmentCount = 2;

  uint64_t draw_below(uint64_t bound) { return engine_() % bound; }
  Range draw_range(const ModelFile& file) {
    const uint64_t begin = draw_below(file.bytes.size() + 4);
    return {begin, begin + 1 + draw_below(draw_below(3) == 0 ? 3000 : 20)};
  }

  // Returns what `function` returns for both partitions.
  auto call_both(auto function) {
    const auto expected = function(without_runs_);
    auto actual = function(with_runs_);
    EXPECT_TRUE(!are_comparable_ || actual.SerializeAsString() == expected.SerializeAsString())
        << "expected " << expected.ShortDebugString().substr(0, 1000) << "\nactual "
        << actual.ShortDebugString().substr(0, 1000);
    return actual;
  }
  proto::MutationResponse mutate(const proto::MutationRequest& request) {
    return call_both(
        [&](TestPartition& partition) { return get_value(partition.mutate(request)); });
  }
  void apply_command(const proto::PartitionCommand& command) {
    call_both([&](TestPartition& partition) { return get_value(partition.apply<>(command)); });
  }
  void raise_format_version(FeatureVersion version) {
    proto::PartitionCommand command;
    command.set_raise_format_version(std::min(version, kExtentRunsFeature.version - 1));
    get_value(without_runs_.apply<>(command));
    command.set_raise_format_version(version);
    get_value(with_runs_.apply<>(command));
  }

  // ---- The stripes ----

  FileExtent store_stripe(int segment_index, const ByteIds& bytes) {
    const SegmentId segment_id = make_segment_id(0, epoch_, 1 + segment_index);
    // Some commits are not in the order of their stripes.
    next_fragment_offset_ += 2000;
    uint32_t fragment_offset = next_fragment_offset_;
    if (draw_below(60) == 0) fragment_offset -= 1000 + 2000 * draw_below(20);
    if (stripes_.contains({segment_id, fragment_offset})) fragment_offset = next_fragment_offset_;
    stripes_[{segment_id, fragment_offset}] = bytes;
    const auto length = static_cast<uint32_t>(bytes.size());
    return {0, length, segment_id, fragment_offset, length, 0};
  }

  ByteIds read_extent(const FileExtent& extent) const {
    const auto stripe = stripes_.find({extent.segment_id, extent.fragment_offset});
    if (stripe == stripes_.end() || stripe->second.size() != extent.stripe_length ||
        extent.stripe_data_offset + extent.length > extent.stripe_length) {
      throw std::runtime_error(fmt::format("segment_id={:x} has no such stripe at offset {}",
                                           extent.segment_id, extent.fragment_offset));
    }
    const auto first = stripe->second.begin() + extent.stripe_data_offset;
    return {first, first + extent.length};
  }

  void expect_bytes(const ExtentList& extents, const ModelFile& file, Range range) const {
    range = {std::min(range.begin, file.bytes.size()), std::min(range.end, file.bytes.size())};
    ByteIds actual(range.begin);
    for (const proto::Extent& extent : extents) {
      ASSERT_GE(extent.file_offset(), actual.size());
      actual.resize(extent.file_offset());
      std::ranges::copy(read_extent(FileExtent::from_proto(extent)), std::back_inserter(actual));
    }
    ASSERT_LE(actual.size(), range.end);
    actual.resize(range.end);
    EXPECT_TRUE(
        std::equal(actual.begin() + range.begin, actual.end(), file.bytes.begin() + range.begin))
        << "inode_id=" << file.attributes.inode_id();
  }

  // ---- Changes ----

  void write_bytes(ModelFile& file, uint64_t offset, uint32_t max_length, int segment_index) {
    proto::MutationRequest request = make_write(file.attributes, offset, {});
    proto::CommitWrite& write = *request.mutable_commit_write();
    write.clear_extents();
    write.set_is_append(offset == file.bytes.size() && draw_below(2) == 0);
    do {
      ByteIds stripe(1 + draw_below(max_length));
      for (uint32_t& byte_id : stripe) byte_id = ++last_byte_id_;
      FileExtent extent = store_stripe(segment_index, stripe);
      if (draw_below(8) == 0) {
        const uint64_t begin = draw_below(extent.length);
        extent = extent.get_slice({begin, begin + 1 + draw_below(extent.length)});
      }
      extent.copy_to_proto(*write.add_extents());
      file.bytes.resize(std::max(file.bytes.size(), offset + extent.length));
      std::ranges::copy(read_extent(extent), file.bytes.begin() + offset);
      offset += extent.length;
    } while (draw_below(10) == 0);
    mutate(request);
  }

  // Alternates between two files, so that their runs interleave in a segment.
  void append_records(ModelFile& file, ModelFile& other_file) {
    int segment_index = 0;
    for (uint64_t count = 1 + draw_below(draw_below(5) == 0 ? 600 : 40); count > 0; --count) {
      if (draw_below(80) == 0) segment_index = static_cast<int>(draw_below(kOpenSegmentCount));
      ModelFile& target = draw_below(4) == 0 ? other_file : file;
      write_bytes(target, target.bytes.size(), 5, segment_index);
    }
  }

  void punch_hole(ModelFile& file, Range range) {
    proto::MutationRequest request;
    proto::AllocateRange& allocation = *request.mutable_allocate_range();
    allocation.set_inode_id(file.attributes.inode_id());
    allocation.set_offset(range.begin);
    allocation.set_length(range.get_length());
    allocation.set_clears_range(true);
    allocation.set_keeps_size(true);
    mutate(request);
    for (uint64_t offset = range.begin; offset < std::min(range.end, file.bytes.size()); ++offset)
      file.bytes[offset] = 0;
  }

  std::string open_random_file() {
    const std::string name = std::to_string(draw_below(kNameCount));
    if (!files_.contains(name))
      files_[name] = {mutate(make_create(kRootInodeId, name)).attributes()};
    return name;
  }

  void change_random_file() {
    const std::string name = open_random_file();
    ModelFile& file = files_.at(name);
    const Range range = draw_range(file);
    if (const uint64_t choice = draw_below(40); choice < 16) {
      append_records(file, files_.at(open_random_file()));
    } else if (choice < 26) {
      write_bytes(file, range.begin, range.get_length(), 0);
    } else if (choice < 32) {
      punch_hole(file, range);
    } else if (choice < 38) {
      mutate(make_truncate(file.attributes.inode_id(), range.begin));
      file.bytes.resize(range.begin);
    } else if (choice < 39) {
      mutate(make_remove(kRootInodeId, name));
      retained_files_.push_back(files_.extract(name).mapped());
    } else {
      const auto request =
          make_create(kRootInodeId, name, S_IFREG | 0644, proto::EXISTING_FILE_RECREATE);
      const ModelFile ended_file = std::exchange(file, {mutate(request).attributes()});
      if (std::ranges::any_of(ended_file.bytes, std::identity()))
        retained_files_.push_back(ended_file);
    }
  }

  // Like compaction, it takes live, dead and preserved extents from the reverse index. Other
  // changes can come between the copy and the swap.
  void swap_random_extents() {
    const ModelFile& file = files_.at(open_random_file());
    proto::PartitionCommand command;
    proto::SwapExtentsRequest& swap = *command.mutable_swap_extents();
    swap.set_inode_id(file.attributes.inode_id());
    Range range = draw_range(file);
    ByteIds stripe(range.get_length());
    const uint64_t first_offset = range.begin;
    for (const auto& [inode_id, extent] : list_references(with_runs_)) {
      const FileExtent slice = extent.get_slice(range);
      if (inode_id != swap.inode_id() || slice.length == 0 || draw_below(100) == 0) continue;
      slice.copy_to_proto(*swap.add_expected_extents());
      std::ranges::copy(read_extent(slice), stripe.begin() + (slice.file_offset - first_offset));
      range.begin = slice.get_end();
    }
    FileExtent replacement = store_stripe(0, stripe);
    replacement.file_offset = first_offset;
    replacement.copy_to_proto(*swap.add_replacement_extents());
    if (draw_below(3) == 0) change_random_file();
    call_both([&](TestPartition& partition) {
      return get_value(partition.apply<proto::SwapExtentsResponse>(command));
    });
  }

  // The last swap of a merge maps extents to the stripe that they already have.
  void swap_extents_with_themselves() {
    const ModelFile& file = files_.at(open_random_file());
    proto::PartitionCommand command;
    proto::SwapExtentsRequest& swap = *command.mutable_swap_extents();
    swap.set_inode_id(file.attributes.inode_id());
    const auto query = make_extent_query(file.attributes, draw_range(file).begin, 100);
    for (const auto page = get_value(with_runs_.read_page(query));
         const auto& extent : page.extents()) {
      if (get_segment_epoch(extent.segment_id()) < epoch_) continue;
      *swap.add_expected_extents() = *swap.add_replacement_extents() = extent;
    }
    apply_command(command);
  }

  void change_snapshots() {
    proto::PartitionCommand command;
    auto& request = *command.mutable_snapshot_command()->mutable_update_state();
    const size_t min_count = step_ < 3 * kStepCount / 4 ? 1 : 0;
    if (snapshots_.size() > min_count && draw_below(3) < snapshots_.size()) {
      const auto snapshot = std::next(snapshots_.begin(), draw_below(snapshots_.size()));
      request.add_deleted_snapshots()->set_snapshot_id(snapshot->first);
      snapshots_.erase(snapshot);
      // Without snapshots, a split resets the birth id of a whole row. A later swap joins the
      // extents that have equal birth ids, so the two partitions can have different extents.
      if (snapshots_.empty()) are_comparable_ = false;
    } else {
      const SnapshotId snapshot_id = with_runs_.get_tables().header.cut_id() + 1;
      request.mutable_prepared_round()->set_round_id(snapshot_id);
      request.mutable_prepared_round()->add_volume_ids(kRootVolumeId);
      apply_command(command);
      request.set_cut_id(snapshot_id);
      snapshots_[snapshot_id] = files_;
    }
    apply_command(command);
  }

  void erase_snapshot_rows() {
    proto::PartitionCommand command;
    command.mutable_snapshot_command()->mutable_erase_unused_rows();
    apply_command(command);
  }

  void delete_retained_files() {
    for (TestPartition* partition : {&without_runs_, &with_runs_})
      partition->delete_unclaimed_files();
    retained_files_.clear();
  }

  void collect_garbage() {
    for (TestPartition* partition : {&without_runs_, &with_runs_})
      partition->collect_garbage_batch();
  }

  void run_random_step() {
    if (const uint64_t choice = draw_below(100); choice < 66) {
      change_random_file();
    } else if (choice < 70) {
      swap_extents_with_themselves();
    } else if (choice < 80) {
      swap_random_extents();
    } else if (choice < 84) {
      if (step_ >= first_snapshot_step_) change_snapshots();
    } else if (choice < 92) {
      erase_snapshot_rows();
    } else if (choice < 95) {
      collect_garbage();
    } else if (choice < 97) {
      delete_retained_files();
    } else {
      with_runs_.restart();
    }
  }

  // Closes the open segments, and deletes each stripe of theirs that a mark does not find. The
  // mark reads the shortest possible pages, between which the files change.
  void reclaim_stripes() {
    proto::PartitionCommand command;
    command.set_raise_commit_watermark(++epoch_);
    apply_command(command);
    const SegmentId segment_id = make_segment_id(0, epoch_ - 1, 1 + draw_below(8) / 7);
    proto::GetLiveRangesRequest request;
    request.add_segment_ids(segment_id);
    RangeSet live_ranges;
    for (int step_count = 0;;) {
      const auto page = get_live_ranges(with_runs_.get_tables(), request, TimeSlice(loop_, 0s));
      live_ranges.add(get_value(RangeSet::from_proto(page.segments(0).ranges())));
      if (!page.has_next_fragment_offset()) break;
      request.set_start_fragment_offset(page.next_fragment_offset());
      if (step_count == 10 || draw_below(8) > 0) continue;
      run_random_step();
      ++step_count;
    }
    std::erase_if(stripes_, [&](const auto& stripe) {
      const auto [stripe_segment_id, offset] = stripe.first;
      return stripe_segment_id == segment_id &&
             live_ranges.get_intersection(Range{offset, offset + 1}).empty();
    });
  }

  // ---- Readers ----

  // Pages through the reverse index, as marking and compaction do.
  std::vector<Reference> list_references(const TestPartition& partition) const {
    std::vector<Reference> references;
    proto::GetLiveRangesRequest request;
    request.set_includes_extents(true);
    request.add_segment_ids(0);
    for (Epoch epoch = 1; epoch <= epoch_; ++epoch) {
      for (int index = 0; index < kOpenSegmentCount;) {
        request.set_segment_ids(0, make_segment_id(0, epoch, 1 + index));
        const auto page = get_live_ranges(partition.get_tables(), request);
        const auto& extents = page.segments(0).extents();
        EXPECT_TRUE(std::ranges::is_sorted(
            extents, {}, [](const auto& item) { return item.extent().fragment_offset(); }));
        for (const proto::FileExtent& item : extents)
          references.emplace_back(item.inode_id(), FileExtent::from_proto(item.extent()));
        request.set_start_fragment_offset(page.next_fragment_offset());
        if (!page.has_next_fragment_offset()) ++index;
      }
    }
    std::ranges::sort(references, {}, get_sort_key);
    return references;
  }

  std::map<SegmentId, RangeSet> list_indexed_ranges(const TestPartition& partition) {
    std::map<SegmentId, RangeSet> ranges;
    for (proto::ReferencePosition position;;) {
      const auto page = scan_reverse_index(partition.get_tables(), position, TimeSlice(loop_, 0s));
      for (const proto::SegmentUsage& usage : page.segments())
        ranges[usage.segment_id()].add(get_value(RangeSet::from_proto(usage.ranges())));
      if (!page.has_next_position()) return ranges;
      position = page.next_position();
    }
  }

  void check_file(const ModelFile& file, Range range) {
    while (range.begin < range.end) {
      const auto query = make_extent_query(file.attributes, range.begin, range.get_length());
      const proto::ExtentPage page = call_both(
          [&](TestPartition& partition) { return get_value(partition.read_page(query)); });
      ASSERT_EQ(page.attributes().size(), file.bytes.size());
      expect_bytes(page.extents(), file, {range.begin, page.end_offset()});
      range.begin = page.end_offset();
    }
  }

  // With a `min_birth_id`, this is the query of a diff.
  void check_snapshot_file(SnapshotId snapshot_id, const ModelFile& file, Range range,
                           SnapshotId min_birth_id) {
    proto::QuerySnapshotRequest request;
    request.mutable_snapshot()->set_snapshot_id(snapshot_id);
    request.set_inode_id(file.attributes.inode_id());
    request.mutable_extents()->set_min_birth_id(min_birth_id);
    while (range.begin < range.end) {
      request.mutable_extents()->set_offset(range.begin);
      request.mutable_extents()->set_length(range.get_length());
      const auto page = call_both([&](TestPartition& partition) {
        return get_value(query_snapshot(partition.get_tables(), request));
      });
      if (min_birth_id == 0) expect_bytes(page.extents(), file, {range.begin, page.end_offset()});
      range.begin = page.end_offset();
    }
  }

  // A paged scan of the reverse index would miss a reference that moves to a lower position.
  void check_reference_positions() {
    std::map<ReferencePosition, ReferencePosition> positions;
    ReferencePosition row_position;
    with_runs_.get_tables().extents.scan_references(
        {}, UINT64_MAX,
        [&](InodeId, const FileExtent& extent) {
          const ReferencePosition stripe(extent.segment_id, extent.fragment_offset);
          positions.emplace(stripe, row_position);
          EXPECT_GE(stripe, row_position);
          EXPECT_GE(row_position, row_positions_by_stripe_[stripe]);
        },
        [&](ReferencePosition position) {
          row_position = position;
          return true;
        });
    row_positions_by_stripe_ = std::move(positions);
  }

  void check_files() {
    check_reference_positions();
    for (const auto& [name, file] : files_) {
      check_file(file, {0, UINT64_MAX});
      check_file(file, draw_range(file));
    }
    call_both([](TestPartition& partition) { return partition.get_statistics(); });
  }

  void check_all_readers() {
    check_files();
    for (const ModelFile& file : retained_files_) check_file(file, {0, UINT64_MAX});
    for (const auto& [snapshot_id, files] : snapshots_) {
      for (const auto& [name, file] : files) {
        check_snapshot_file(snapshot_id, file, {0, file.bytes.size()}, 0);
        check_snapshot_file(snapshot_id, file, draw_range(file), 0);
        check_snapshot_file(snapshot_id, file, {0, file.bytes.size()}, snapshots_.begin()->first);
      }
    }
    call_both([&](TestPartition& partition) {
      TimeSlice time_slice;
      return get_value(scan_inodes(partition.get_tables(), {}, time_slice));
    });
    if (!are_comparable_) return;
    EXPECT_TRUE(list_references(with_runs_) == list_references(without_runs_));
    EXPECT_TRUE(list_indexed_ranges(with_runs_) == list_indexed_ranges(without_runs_));
    for (TestPartition* partition : {&without_runs_, &with_runs_})
      partition->get_partition().flush_to_store();
    for (const char tag : {keys::kGarbageTag, keys::kSegmentHintTag, keys::kUnconfirmedSwapTag,
                           keys::kPreservedIndexTag, keys::kUsageTag, keys::kFileHintTag}) {
      EXPECT_TRUE(list_rows(with_runs_, tag) == list_rows(without_runs_, tag)) << tag;
    }
  }

  static MemoryGroupStore::Records list_rows(const TestPartition& partition, char tag) {
    const MemoryGroupStore::Records& records = partition.store.contents.get_records();
    return {records.lower_bound(keys::get_tag_begin(tag)),
            records.lower_bound(keys::get_tag_end(tag))};
  }

  std::mt19937_64 engine_{GetParam()};
  const uint64_t first_snapshot_step_ = draw_below(3 * kStepCount / 4);
  uint64_t step_ = 0;
  bool are_comparable_ = true;
  EventLoop loop_;
  TestPartition without_runs_;
  TestPartition with_runs_;
  std::map<ReferencePosition, ByteIds> stripes_;
  std::map<ReferencePosition, ReferencePosition> row_positions_by_stripe_;
  ModelFiles files_;
  std::vector<ModelFile> retained_files_;
  std::map<SnapshotId, ModelFiles> snapshots_;
  Epoch epoch_ = 1;
  uint32_t next_fragment_offset_ = 50'000;
  uint32_t last_byte_id_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seed, ExtentModelTest, testing::ValuesIn(get_test_seeds(12)),
                         testing::PrintToStringParamName());

TEST_P(ExtentModelTest, RunsChangeNoReadersViewAndLeaveNoRow) {
  raise_format_version(kCorrectionsFeature.version);
  const uint64_t activation_step = draw_below(kStepCount / 4);
  uint64_t max_saved_row_count = 0;
  for (; step_ < kStepCount; ++step_) {
    if (step_ == activation_step) raise_format_version(kExtentRunsFeature.version);
    run_random_step();
    if (draw_below(15) == 0) reclaim_stripes();
    check_files();
    if (draw_below(10) == 0) check_all_readers();
    ASSERT_FALSE(HasFailure()) << "step=" << step_;
    if (!are_comparable_) continue;
    const uint64_t saved_row_count = without_runs_.store.count_keys(keys::kExtentTag) -
                                     with_runs_.store.count_keys(keys::kExtentTag);
    ASSERT_TRUE(saved_row_count == 0 || step_ >= activation_step);
    max_saved_row_count = std::max(max_saved_row_count, saved_row_count);
  }
  check_all_readers();
  EXPECT_GT(max_saved_row_count, 100);

  for (const auto& [name, file] : std::exchange(files_, {}))
    mutate(make_remove(kRootInodeId, name));
  delete_retained_files();
  while (!snapshots_.empty()) change_snapshots();
  while (with_runs_.get_statistics().garbage_range_count() > 0) collect_garbage();
  while (with_runs_.get_tables().snapshots.find_deletion_volume()) erase_snapshot_rows();
  check_all_readers();
  EXPECT_EQ(with_runs_.store.count_keys(keys::kExtentTag), 0);
  EXPECT_EQ(with_runs_.store.count_keys(keys::kReferenceTag), 0);
  EXPECT_EQ(with_runs_.get_statistics().extent_count(), 0);
  EXPECT_EQ(with_runs_.get_statistics().extent_bytes(), 0);
}

}  // namespace
}  // namespace quorumfs
