#include "client/volumes/volume_conversion.h"

#include <fmt/format.h>

#include <set>

#include "client/overload_retry.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshots.h"
#include "client/transient_error.h"
#include "client/tree/rollback_detector.h"
#include "client/tree/visited_entry.h"
#include "protocol/volume_methods.h"

namespace quorumfs {
namespace {

// A file with several links is converted in the pass after the one that has counted them.
constexpr int kMaxPassCount = 5;
constexpr size_t kMaxListedPathCount = 20;
// Covers failovers.
constexpr Duration kRetryTimeout = 30s;

// The names of one file that a pass has found.
struct FoundLinks {
  std::string path;
  uint32_t entry_count = 0;
  // The lowest that the pass has seen.
  uint32_t link_count = UINT32_MAX;
  // Absent if the file has changed during the pass.
  std::optional<int64_t> ctime_ns;
};

using FoundLinkMap = std::map<InodeId, FoundLinks>;

std::string format_paths(const FoundLinkMap& files) {
  std::vector<std::string_view> paths;
  for (const auto& [inode_id, links] : files) {
    if (paths.size() < kMaxListedPathCount) paths.push_back(links.path);
  }
  return fmt::format("{}{}", fmt::join(paths, ", "), paths.size() < files.size() ? ", ..." : "");
}

Result<void> check_no_outside_links(FoundLinkMap files) {
  std::erase_if(files,
                [](const auto& file) { return file.second.entry_count >= file.second.link_count; });
  if (files.empty()) return {};
  return make_error(ErrorCode::kCrossVolume, "{} files have hard links outside the tree: {}",
                    files.size(), format_paths(files));
}

class VolumeConversion {
 public:
  VolumeConversion(Client& client, TreeWalk& walk, VisitedEntry root)
      : client_(client), walk_(walk), root_(std::move(root)), volume_id_(root_.entry.inode_id) {}

  Task<Result<void>> run_passes() {
    for (pass_index_ = 0; pass_index_ <= kMaxPassCount; ++pass_index_) {
      bool is_complete = true;
      checked_volume_ids_ = {volume_id_};
      QFS_CO_RETURN_IF_ERROR(walk_.get_result(co_await visit_entry(root_, is_complete)));
      if (is_complete && is_checking()) {
        co_return make_error(ErrorCode::kAlreadyExists, "{} is a volume already", root_.path);
      }
      if (is_complete) co_return {};
      QFS_CO_RETURN_IF_ERROR(check_no_outside_links(found_links_));
      // Until its directory is converted, a link can leave the tree without a change of the ctime.
      if (is_checking()) found_links_.clear();
      counted_links_ = std::exchange(found_links_, {});
    }
    co_return make_error(ErrorCode::kBusy,
                         "{} files with several links keep changing; repeat the command later: {}",
                         counted_links_.size(), format_paths(counted_links_));
  }

 private:
  // The first pass changes nothing.
  bool is_checking() const { return pass_index_ == 0; }

  // Every request of a conversion is idempotent.
  template <typename Operation>
  auto retry_request(Operation operation) {
    Runtime& runtime = client_.get_runtime();
    return retry_operation(
        runtime, std::move(operation),
        [&runtime, deadline = runtime.get_time() + kRetryTimeout](const Error& error) {
          return is_transient_error(error) && runtime.get_time() < deadline;
        });
  }

  // Clears `is_complete` if anything in the subtree is left to convert.
  Task<Result<void>> visit_entry(VisitedEntry visited, bool& is_complete) {
    Result<void> result = co_await process_entry(visited, is_complete);
    if (visited.parent != nullptr)
      result = co_await ignore_error_if_removed(client_, visited, result);
    if (!result) is_complete = false;
    co_return add_path_to_error(visited.path, result);
  }

  // A snapshot would lose each of its inodes that moves to another volume. The catalog refuses the
  // start of a conversion for that reason, but not its repetition.
  Task<Result<void>> check_no_snapshots(VolumeId old_volume_id) {
    if (checked_volume_ids_.contains(old_volume_id)) co_return {};
    const auto fetch_list = [&] { return list_snapshots(client_, old_volume_id); };
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list, co_await retry_request(fetch_list));
    if (const uint32_t count = list.snapshots_size() + list.unfinished_count(); count > 0) {
      co_return make_error(ErrorCode::kBusy, "the enclosing volume has {} snapshots", count);
    }
    checked_volume_ids_.insert(old_volume_id);
    co_return {};
  }

  Task<Result<void>> process_entry(const VisitedEntry& visited, bool& is_complete) {
    std::optional<FileAttributes> inode = visited.entry.attributes;
    if (!inode) {
      const auto fetch_attributes = [&] {
        return client_.get_attributes({visited.entry.inode_id, 0});
      };
      QFS_CO_ASSIGN_OR_RETURN(inode, co_await retry_request(fetch_attributes));
    }
    if (!inode->is_volume_root())
      QFS_CO_RETURN_IF_ERROR(co_await check_no_snapshots(inode->volume_id));
    if (inode->is_directory()) co_return co_await process_directory(visited, *inode, is_complete);
    if (inode->volume_id == volume_id_) co_return {};
    if (!is_checking() &&
        (inode->link_count == 1 || counted_links_.contains(inode->handle.inode_id))) {
      const Result<FileAttributes> result =
          co_await convert_entry(visited, /*is_converting=*/false);
      if (!has_error(result, ErrorCode::kWouldBlock)) co_return result.map([](const auto&) {});
    }
    is_complete = false;
    if (inode->link_count > 1) record_link(visited.path, *inode);
    co_return {};
  }

  Task<Result<void>> process_directory(const VisitedEntry& visited, FileAttributes inode,
                                       bool& is_complete) {
    const bool is_finished = inode.volume_id == volume_id_ && !inode.is_converting;
    // The first two passes also enter finished directories, where a recovery can undo conversions.
    if (is_finished && pass_index_ > 1) co_return {};
    if (!is_checking()) {
      QFS_CO_ASSIGN_OR_RETURN(inode, co_await convert_entry(visited, /*is_converting=*/true));
    }
    if (inode.is_volume_root() && inode.volume_id != volume_id_) {
      // Its remaining inodes belong to the enclosing volume, which therefore takes no snapshots.
      if (!inode.is_converting) co_return {};
      co_return make_error(ErrorCode::kBusy,
                           "the conversion of this volume is unfinished; repeat it first");
    }

    bool is_subtree_complete = is_finished || !is_checking();
    DirectoryReader reader(visited.entry.inode_id, /*include_attributes=*/true);
    const auto read_page = [&]() -> Task<Result<std::vector<DirectoryEntry>>> {
      if (!reader.has_more()) co_return {};
      co_return co_await retry_request([&] { return reader.read_page(client_); });
    };
    const auto visit_child = [&](const DirectoryEntry& entry) {
      return visit_entry(
          {&visited, visited.entry.inode_id, entry, join_path(visited.path, entry.name)},
          is_subtree_complete);
    };
    const Result<void> listed = co_await walk_.visit_entries(read_page, visit_child);
    if (has_error(listed, ErrorCode::kFileGone)) {
      co_return make_error(ErrorCode::kFileGone, "{}; finish `quorumfs unpublish` first",
                           listed.error().message);
    }
    QFS_CO_RETURN_IF_ERROR(listed);
    if (!is_subtree_complete || walk_.is_aborted()) {
      is_complete = false;
    } else if (!is_checking()) {
      QFS_CO_RETURN_IF_ERROR(co_await convert_entry(visited, /*is_converting=*/false));
    }
    co_return {};
  }

  Task<Result<FileAttributes>> convert_entry(const VisitedEntry& visited, bool is_converting) {
    proto::MutationRequest request;
    proto::ConvertEntry& conversion = *request.mutable_convert_entry();
    conversion.set_directory_id(visited.directory_id);
    conversion.set_name(visited.entry.name);
    conversion.set_inode_id(visited.entry.inode_id);
    conversion.set_volume_id(volume_id_);
    conversion.set_is_converting(is_converting);
    const auto counted = counted_links_.find(visited.entry.inode_id);
    if (counted != counted_links_.end()) {
      if (const auto ctime_ns = counted->second.ctime_ns)
        conversion.set_expected_ctime_ns(*ctime_ns);
    }
    return retry_request([this, request] { return client_.mutate_inode(request); });
  }

  void record_link(const std::string& path, const FileAttributes& inode) {
    FoundLinks& links = found_links_[inode.handle.inode_id];
    if (links.entry_count++ == 0) {
      links.path = path;
      links.ctime_ns = inode.ctime_ns;
    }
    links.link_count = std::min(links.link_count, inode.link_count);
    if (links.ctime_ns != inode.ctime_ns) links.ctime_ns.reset();
  }

  Client& client_;
  TreeWalk& walk_;
  const VisitedEntry root_;
  const VolumeId volume_id_;
  int pass_index_ = 0;
  // The volumes in which this pass has found no snapshots, and the new one.
  std::set<VolumeId> checked_volume_ids_;
  // The unconverted files with several links, of this pass and of the previous one.
  FoundLinkMap found_links_;
  FoundLinkMap counted_links_;
};

}  // namespace

Task<Result<void>> convert_to_volume(Client& client, TreeWalk& walk, std::string path) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kVolumesFeature));
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes root,
      add_path_to_error(path, co_await client.look_up_entry(entry.directory_id, entry.name)));
  if (!root.is_directory())
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
  VolumeConversion conversion(
      client, walk,
      {nullptr, entry.directory_id, {entry.name, root.handle.inode_id, S_IFDIR}, path});
  const RollbackDetector rollbacks(client);
  QFS_CO_RETURN_IF_ERROR(co_await conversion.run_passes());
  co_return co_await rollbacks.check_no_rollback();
}

}  // namespace quorumfs
