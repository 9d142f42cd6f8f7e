#include "client/immutable/published_tree_cache.h"

#include <algorithm>

#include "client/attribute_conversion.h"
#include "protocol/entry_name.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxCacheBytes = 64 << 20;
// A lookup in a larger directory fetches only the entries from its name on.
constexpr uint64_t kMaxWholeDirectoryEntryCount = 4096;
constexpr uint32_t kLargeDirectoryPageLength = 64;
constexpr size_t kMinNextFileCount = 8;
constexpr size_t kMaxNextFileCount = 512;

}  // namespace

PublishedTreeCache::PublishedTreeCache(Runtime& runtime, const ClusterView& cluster_view,
                                       MetadataSession& session, Duration operation_timeout)
    : runtime_(runtime),
      session_(session),
      timeout_(operation_timeout),
      cache_(cluster_view, kMaxCacheBytes) {}

bool PublishedTreeCache::Page::reaches_name(const std::string& name) const {
  return !listing.has_more || name <= listing.entries.back().name;
}

void PublishedTreeCache::add_directory(const FileAttributes& attributes) {
  if (!attributes.is_immutable || !attributes.is_directory()) return;
  std::unique_ptr<Directory>& directory =
      cache_.get_contents()->directories[attributes.handle.inode_id];
  if (!directory) directory = std::make_unique<Directory>(attributes.size);
}

bool PublishedTreeCache::has_directory(InodeId directory_id) {
  return cache_.get_contents()->directories.contains(directory_id);
}

Task<Result<PublishedEntry>> PublishedTreeCache::look_up_entry(InodeId directory_id,
                                                               std::string name) {
  QFS_CO_RETURN_IF_ERROR(validate_name(name));
  const std::shared_ptr<Contents> contents = cache_.get_contents();
  const Deadline deadline = runtime_.get_time() + timeout_;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<Page> page,
      co_await load_page(*contents, directory_id, name, kLargeDirectoryPageLength, deadline));
  PublishedEntry result{.expiry_time = page->expiry_time};
  const std::vector<DirectoryEntry>& entries = page->listing.entries;
  const auto entry = std::ranges::lower_bound(entries, name, {}, &DirectoryEntry::name);
  if (entry == entries.end() || entry->name != name) co_return result;
  std::optional<FileAttributes> cached = find_attributes({entry->inode_id, 0});
  FileAttributes& attributes = result.attributes.emplace();
  if (cached) {
    attributes = std::move(*cached);
  } else {
    QFS_CO_ASSIGN_OR_RETURN(attributes,
                            co_await fetch_attributes(*contents, page, entry->inode_id, deadline));
  }
  // They can be from the page of another hard link.
  attributes.lease_expiry = std::min(attributes.lease_expiry, page->expiry_time);
  co_return result;
}

Task<Result<DirectoryPage>> PublishedTreeCache::read_directory(InodeId directory_id,
                                                               std::string start_after) {
  const std::shared_ptr<Contents> contents = cache_.get_contents();
  const std::string start_name = start_after + '\0';
  QFS_CO_ASSIGN_OR_RETURN(const std::shared_ptr<Page> page,
                          co_await load_page(*contents, directory_id, start_name, kMaxPageLength,
                                             runtime_.get_time() + timeout_));
  DirectoryPage listing = page->listing;
  std::erase_if(listing.entries,
                [&](const DirectoryEntry& entry) { return entry.name < start_name; });
  for (DirectoryEntry& entry : listing.entries) {
    entry.attributes = find_attributes({entry.inode_id, 0});
    if (entry.attributes && entry.attributes->lease_expiry > page->expiry_time)
      entry.attributes->lease_expiry = page->expiry_time;
  }
  co_return listing;
}

std::optional<FileAttributes> PublishedTreeCache::find_attributes(FileHandle handle) {
  const auto& inodes = cache_.get_contents()->inodes;
  const auto found = inodes.find(handle.inode_id);
  if (found == inodes.end()) return std::nullopt;
  const FileAttributes& attributes = found->second.attributes;
  if (runtime_.get_time() >= attributes.lease_expiry ||
      (handle.generation != 0 && handle != attributes.handle)) {
    return std::nullopt;
  }
  return attributes;
}

void PublishedTreeCache::erase_attributes(InodeId inode_id) {
  cache_.get_contents()->inodes.erase(inode_id);
}

std::vector<FileAttributes> PublishedTreeCache::list_next_files(InodeId inode_id) {
  std::vector<FileAttributes> files;
  const auto& inodes = cache_.get_contents()->inodes;
  const auto found = inodes.find(inode_id);
  const std::shared_ptr<Page> page = found == inodes.end() ? nullptr : found->second.page.lock();
  if (!page) return files;
  page->next_file_count =
      std::clamp(4 * page->next_file_count, kMinNextFileCount, kMaxNextFileCount);
  const std::vector<DirectoryEntry>& entries = page->listing.entries;
  const size_t start_index =
      std::ranges::find(entries, inode_id, &DirectoryEntry::inode_id) - entries.begin();
  for (size_t i = 1; i < entries.size() && files.size() < page->next_file_count; ++i) {
    const InodeId next_id = entries[(start_index + i) % entries.size()].inode_id;
    if (get_inode_partition(next_id) != get_inode_partition(inode_id)) continue;
    std::optional<FileAttributes> attributes = find_attributes({next_id, 0});
    if (attributes && attributes->is_regular_file()) files.push_back(std::move(*attributes));
  }
  return files;
}

// Returns a page that reaches `name` and starts at or before it.
Task<Result<std::shared_ptr<PublishedTreeCache::Page>>> PublishedTreeCache::load_page(
    Contents& contents, InodeId directory_id, const std::string& name, uint32_t limit,
    Deadline deadline) {
  Directory& directory = *contents.directories.at(directory_id);
  const bool is_large = directory.entry_count > kMaxWholeDirectoryEntryCount;
  std::optional<Semaphore::Permit> lock;
  while (true) {
    std::string start_name = is_large ? name : "";
    if (auto found = directory.pages.upper_bound(name); found != directory.pages.begin()) {
      const std::shared_ptr<Page> page = (--found)->second;
      if (runtime_.get_time() >= page->expiry_time) {
        directory.pages.erase(found);
        continue;
      }
      if (page->reaches_name(name)) co_return page;
      if (!is_large) start_name = page->listing.entries.back().name + '\0';
    }
    if (!lock) {
      lock = co_await directory.fetch_mutex.acquire(1, deadline);
      if (lock) continue;
      co_return make_error(ErrorCode::kUnavailable, "directory_id={} was not listed in time",
                           directory_id);
    }
    QFS_CO_ASSIGN_OR_RETURN(std::shared_ptr<Page> page,
                            co_await fetch_page(contents, directory_id, start_name,
                                                is_large ? limit : kMaxPageLength, deadline));
    directory.pages[start_name] = std::move(page);
  }
}

Task<Result<std::shared_ptr<PublishedTreeCache::Page>>> PublishedTreeCache::fetch_page(
    Contents& contents, InodeId directory_id, const std::string& start_name, uint32_t limit,
    Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(directory_id);
  const auto page = std::make_shared<Page>();
  page->expiry_time = runtime_.get_time() + kPublishedCacheLifetime;
  page->fetched_partition_ids.insert(partition_id);
  proto::ReadDirectoryRequest request;
  request.set_directory_id(directory_id);
  request.set_start_after_name(start_name);
  request.set_includes_start_name(true);
  request.set_limit(limit);
  request.set_includes_attributes(true);
  Result<proto::ReadDirectoryResponse> response = co_await session_.send_query(
      partition_id, kReadDirectory, std::move(request), deadline, {.prefers_any_replica = true});
  if (has_error(response, ErrorCode::kNotFound)) response.error().code = ErrorCode::kFileGone;
  QFS_CO_RETURN_IF_ERROR(response);
  cache_.record_insertion(sizeof(Directory) + sizeof(Page));
  for (proto::DirectoryEntry& entry : *response->mutable_entries()) {
    cache_.record_insertion(sizeof(DirectoryEntry) + entry.name().size());
    insert_attributes(contents, page, entry.attributes());
    entry.clear_attributes();
  }
  page->listing = to_directory_page(std::move(*response));
  page->listing.has_more &= !page->listing.entries.empty();
  co_return page;
}

Task<Result<FileAttributes>> PublishedTreeCache::fetch_attributes(Contents& contents,
                                                                  std::shared_ptr<Page> page,
                                                                  InodeId inode_id,
                                                                  Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(inode_id);
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  if (page->fetched_partition_ids.insert(partition_id).second) {
    for (const DirectoryEntry& entry : page->listing.entries) {
      if (get_inode_partition(entry.inode_id) == partition_id && entry.inode_id != inode_id)
        request.add_inode_ids(entry.inode_id);
    }
  }
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetAttributesResponse response,
      co_await session_.send_query(partition_id, kGetAttributes, std::move(request), deadline,
                                   {.prefers_any_replica = true}));
  if (response.attributes().empty() || response.attributes(0).link_count() == 0) {
    co_return make_error(ErrorCode::kFileGone, "inode_id={} was unpublished", inode_id);
  }
  for (int i = 1; i < response.attributes_size(); ++i)
    insert_attributes(contents, page, response.attributes(i));
  co_return insert_attributes(contents, page, response.attributes(0));
}

// Returns the converted attributes, also if they cannot be cached.
FileAttributes PublishedTreeCache::insert_attributes(Contents& contents,
                                                     const std::shared_ptr<Page>& page,
                                                     const proto::InodeAttributes& attributes) {
  FileAttributes converted = to_file_attributes(attributes);
  if (!attributes.is_immutable() || attributes.is_removing() || attributes.link_count() == 0)
    return converted;
  converted.lease_expiry = page->expiry_time;
  contents.inodes[attributes.inode_id()] = {converted, page};
  cache_.record_insertion(sizeof(Inode) + converted.symlink_target.size());
  return converted;
}

}  // namespace quorumfs
