#include "protocol/directory_path_finder.h"

#include <set>

#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kQueryTimeout = 5s;
constexpr int kMaxAttemptCount = 5;

}  // namespace

template <typename Request, typename Response>
Task<Result<Response>> DirectoryPathFinder::send_query(InodeId inode_id,
                                                       GroupMethod<Request, Response> method,
                                                       Request request) {
  return group_client_.call(get_inode_partition(inode_id), method, std::move(request),
                            Runtime::get_current().get_time() + kQueryTimeout,
                            {.is_read_only = true});
}

Task<Result<std::vector<std::string>>> DirectoryPathFinder::find_paths(
    std::vector<InodeId> directory_ids) {
  ++call_index_;
  for (const InodeId directory_id : directory_ids) entries_.try_emplace(directory_id);
  std::vector<std::string> paths;
  for (const InodeId directory_id : directory_ids) {
    Result<std::string> path = co_await find_path(directory_id);
    for (int attempt = 1; has_error(path, ErrorCode::kNotFound); ++attempt) {
      if (attempt == kMaxAttemptCount) {
        path = std::string();
      } else {
        path = co_await find_path(directory_id);
      }
    }
    if (!path) co_return Failure(path.error());
    paths.push_back(std::move(*path));
  }
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.call_index != call_index_; });
  co_return paths;
}

Task<Result<std::string>> DirectoryPathFinder::find_path(InodeId directory_id) {
  std::string path;
  std::set<InodeId> visited_ids;
  for (; directory_id != kRootInodeId; directory_id = entries_[directory_id].parent_id) {
    // Entries from before and after a move can form a cycle.
    if (!visited_ids.insert(directory_id).second) {
      for (const InodeId visited_id : visited_ids) entries_[visited_id].call_index = 0;
      co_return make_error(ErrorCode::kNotFound, "directory {} has moved", directory_id);
    }
    QFS_CO_RETURN_IF_ERROR(co_await refresh_entry(directory_id));
    path.insert(0, "/" + entries_[directory_id].name);
  }
  co_return path.empty() ? "/" : path;
}

Task<Result<void>> DirectoryPathFinder::refresh_entry(InodeId directory_id) {
  Entry& entry = entries_[directory_id];
  if (entry.call_index != call_index_ && entry.parent_id != 0) {
    proto::LookupRequest lookup;
    lookup.set_directory_id(entry.parent_id);
    lookup.set_name(entry.name);
    const auto response = co_await send_query(entry.parent_id, kLookup, lookup);
    if (response && response->entry().inode_id() == directory_id) entry.call_index = call_index_;
  }
  if (entry.call_index == call_index_) co_return {};

  proto::GetAttributesRequest query;
  query.add_inode_ids(directory_id);
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                          co_await send_query(directory_id, kGetAttributes, query));
  const InodeId parent_id = response.attributes().empty() ? 0 : response.attributes(0).parent_id();
  proto::ReadDirectoryRequest listing;
  listing.set_directory_id(parent_id);
  // The parent can be in a published tree whose removal has started.
  listing.set_is_for_removal(true);
  while (parent_id != 0) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::ReadDirectoryResponse page,
                            co_await send_query(parent_id, kReadDirectory, listing));
    for (const proto::DirectoryEntry& sibling : page.entries()) {
      const auto found = entries_.find(sibling.inode_id());
      if (found != entries_.end()) found->second = {parent_id, sibling.name(), call_index_};
    }
    if (entry.call_index == call_index_) co_return {};
    if (!page.has_more() || page.entries().empty()) break;
    listing.set_start_after_name(page.entries().rbegin()->name());
  }
  co_return make_error(ErrorCode::kNotFound, "directory {} has no entry", directory_id);
}

}  // namespace quorumfs
