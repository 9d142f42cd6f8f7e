#include "maintenance/reclamation/file_merger.h"

#include "maintenance/file_extents.h"
#include "maintenance/partition_calls.h"
#include "maintenance/reclamation/compaction_policy.h"
#include "maintenance/reclamation/swap_confirmation.h"
#include "metadata/proposal.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

namespace {

constexpr uint32_t kHintPageLength = 256;
// Files that appear during a pass would otherwise prolong it without limit.
constexpr size_t kMaxFilesPerPass = 1 << 18;
// The results of earlier merges just before the hinted range are merged again once they are many.
constexpr uint64_t kLookBackBytes = 1 << 20;
constexpr Feature kMergeCursorFeature{"the merging of aged files", 2};

Duration get_idle_time(const LeaderContext& context, const proto::InodeAttributes& attributes) {
  return Duration(std::abs(context.runtime.get_wall_time_ns() - attributes.ctime_ns()));
}

Task<Result<proto::HintList>> list_file_hints(const LeaderContext& context,
                                              InodeId start_inode_id) {
  proto::ListHintsRequest request;
  request.set_start_inode_id(start_inode_id);
  request.set_file_limit(kHintPageLength);
  return query_partition(context.group_client, context.get_partition_id(), kListHints, request);
}

Task<Result<void>> add_extents(const LeaderContext& context, ExtentRewriter& rewriter,
                               MergeBudget& budget, InodeId inode_id,
                               std::vector<FileExtent> extents) {
  if (!budget.try_acquire_run(*context.view.get_map(), extents)) co_return Result<void>();
  for (const FileExtent& extent : extents) {
    QFS_CO_RETURN_IF_ERROR(co_await rewriter.add_extent(inode_id, extent));
  }
  co_return Result<void>();
}

Task<Result<void>> merge_file(const LeaderContext& context, ExtentRewriter& rewriter,
                              MergeBudget& budget, const proto::FileHint& hint, bool is_hot) {
  MergePlanner planner(is_hot);
  const uint64_t first_offset = hint.begin() - std::min(hint.begin(), kLookBackBytes);
  for (Range range{first_offset, hint.end()}; range.begin < range.end && !budget.is_exhausted();) {
    const Result<proto::ExtentPage> page = co_await read_extent_page(
        context.group_client, {hint.inode_id(), hint.generation()}, range);
    if (has_error(page, ErrorCode::kFileGone)) co_return Result<void>();
    if (!page) co_return Failure(page.error());
    for (const proto::Extent& extent : page->extents()) {
      // The query may have trimmed it, and then a rewrite would split it.
      if (first_offset > 0 && extent.file_offset() == first_offset) continue;
      std::vector<FileExtent> run = planner.add_extent(FileExtent::from_proto(extent));
      if (run.empty()) continue;
      QFS_CO_RETURN_IF_ERROR(
          co_await add_extents(context, rewriter, budget, hint.inode_id(), std::move(run)));
    }
    range.begin = page->end_offset();
  }
  co_return co_await add_extents(context, rewriter, budget, hint.inode_id(), planner.finish_run());
}

// Clears the hint of each merged file whose small extent count is still that in `merged_counts`.
Task<Result<void>> clear_unchanged_hints(const LeaderContext& context,
                                         const std::map<InodeId, uint64_t>& merged_counts) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::HintList current,
                          co_await list_file_hints(context, merged_counts.begin()->first));
  proto::HintList unchanged;
  for (const proto::FileHint& hint : current.files()) {
    const auto merged = merged_counts.find(hint.inode_id());
    if (merged != merged_counts.end() && merged->second == hint.small_extent_count()) {
      *unchanged.add_files() = hint;
    }
  }
  QFS_CO_RETURN_IF_ERROR(co_await call_partition(context.group_client, context.get_partition_id(),
                                                 kClearHints, std::move(unchanged)));
  co_return Result<void>();
}

Task<Result<void>> merge_hinted_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                      MergeBudget& budget, const proto::HintList& hints,
                                      bool is_urgent) {
  proto::GetAttributesRequest request;
  for (const proto::FileHint& hint : hints.files()) request.add_inode_ids(hint.inode_id());
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                          co_await query_partition(context.group_client, context.get_partition_id(),
                                                   kGetAttributes, std::move(request)));
  std::map<InodeId, uint64_t> merged_counts;
  bool has_started = false;
  for (int i = 0; i < std::min(hints.files_size(), response.attributes_size()); ++i) {
    const proto::FileHint& hint = hints.files(i);
    const proto::InodeAttributes& attributes = response.attributes(i);
    // A file without links is dead, or retained only until its readers close it.
    if (attributes.link_count() == 0) continue;
    const bool is_hot =
        !is_urgent && get_idle_time(context, attributes) < context.options.compaction_delay;
    if (is_hot && hint.small_extent_count() < get_hot_file_extent_count(hint.inode_id())) continue;
    // While a voter lacks earlier swaps, further ones would only take space.
    if (!std::exchange(has_started, true)) {
      QFS_CO_RETURN_IF_ERROR(
          co_await confirm_swaps(context.group_client, context.get_partition_id()));
    }
    QFS_CO_RETURN_IF_ERROR(co_await merge_file(context, rewriter, budget, hint, is_hot));
    if (budget.is_exhausted()) break;
    if (!is_hot) merged_counts[hint.inode_id()] = hint.small_extent_count();
  }
  QFS_CO_RETURN_IF_ERROR(co_await rewriter.finish_batches());
  std::erase_if(merged_counts,
                [&](const auto& entry) { return rewriter.has_skipped_extents(entry.first); });
  if (merged_counts.empty()) co_return Result<void>();
  co_return co_await clear_unchanged_hints(context, merged_counts);
}

// Inode ids ascend with the time of creation, so an inode that has been idle for the minimum age
// proves the age of all its predecessors.
void remove_young_inodes(const LeaderContext& context, proto::ScanInodesResponse& page) {
  while (!page.inodes().empty() &&
         get_idle_time(context, *page.inodes().rbegin()) < context.options.sweep_period / 2) {
    page.mutable_inodes()->RemoveLast();
  }
}

// Returns a hint for each idle file that may have a run to merge.
std::vector<proto::FileHint> select_mergeable_files(const LeaderContext& context,
                                                    const proto::ScanInodesResponse& page) {
  std::set<InodeId> selected_ids(page.omitted_inode_ids().begin(), page.omitted_inode_ids().end());
  std::map<InodeId, MergePlanner> planners;
  for (const proto::FileExtent& extent : page.extents()) {
    MergePlanner& planner = planners.try_emplace(extent.inode_id(), false).first->second;
    if (!planner.add_extent(FileExtent::from_proto(extent.extent())).empty())
      selected_ids.insert(extent.inode_id());
  }
  for (auto& [inode_id, planner] : planners) {
    if (!planner.finish_run().empty()) selected_ids.insert(inode_id);
  }
  std::vector<proto::FileHint> hints;
  for (const proto::InodeAttributes& inode : page.inodes()) {
    if (!selected_ids.contains(inode.inode_id()) || inode.link_count() == 0 ||
        get_idle_time(context, inode) < context.options.compaction_delay) {
      continue;
    }
    proto::FileHint& hint = hints.emplace_back();
    hint.set_inode_id(inode.inode_id());
    hint.set_generation(inode.generation());
    hint.set_end(inode.size());
  }
  return hints;
}

}  // namespace

Task<Result<void>> merge_fragmented_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                          MergeBudget& budget, bool is_urgent) {
  std::vector<proto::HintList> pages;
  for (InodeId start_inode_id = 0; pages.size() * kHintPageLength < kMaxFilesPerPass;) {
    QFS_CO_ASSIGN_OR_RETURN(proto::HintList hints,
                            co_await list_file_hints(context, start_inode_id));
    if (hints.files().empty()) break;
    start_inode_id = hints.files().rbegin()->inode_id() + 1;
    pages.push_back(std::move(hints));
  }
  for (const proto::HintList& hints : pages) {
    QFS_CO_RETURN_IF_ERROR(
        co_await merge_hinted_files(context, rewriter, budget, hints, is_urgent));
    if (budget.is_exhausted()) break;
  }
  co_return Result<void>();
}

Task<Result<void>> merge_aged_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                    MergeBudget& budget) {
  const PartitionId partition_id = context.get_partition_id();
  while (context.partition.get_tables().has_feature(kMergeCursorFeature)) {
    const proto::PartitionHeader& header = context.partition.get_tables().header;
    if (header.merge_cursor() > make_inode_id(partition_id, header.next_inode_counter() - 1)) break;
    proto::ScanInodesRequest request;
    request.set_start_inode_id(header.merge_cursor());
    QFS_CO_ASSIGN_OR_RETURN(
        proto::ScanInodesResponse page,
        co_await query_partition(context.group_client, partition_id, kScanInodes, request));
    remove_young_inodes(context, page);
    if (page.inodes().empty()) break;
    const std::vector<proto::FileHint> hints = select_mergeable_files(context, page);
    if (!hints.empty()) {
      QFS_CO_RETURN_IF_ERROR(co_await confirm_swaps(context.group_client, partition_id));
    }
    for (const proto::FileHint& hint : hints) {
      QFS_CO_RETURN_IF_ERROR(
          co_await merge_file(context, rewriter, budget, hint, /*is_hot=*/false));
    }
    QFS_CO_RETURN_IF_ERROR(co_await rewriter.finish_batches());
    // A file that was skipped for a backup has no hint any more, so only the cursor finds it again.
    if (budget.is_exhausted() || budget.has_refused_retained_run()) break;
    proto::PartitionCommand command;
    command.set_raise_merge_cursor(page.inodes().rbegin()->inode_id() + 1);
    QFS_CO_RETURN_IF_ERROR(co_await propose_command(
        context.replica, std::move(command), context.runtime.get_time() + kPartitionCallTimeout,
        Priority::kBackground));
  }
  co_return Result<void>();
}

}  // namespace quorumfs
