#include "client/immutable/final_extent_cache.h"

#include "client/file_reader.h"
#include "rpc/error_record.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxCacheBytes = 32 << 20;
// Repair skips the ranges that compaction has moved, so old extents can make a read slow.
constexpr Duration kExtentLifetime = 1min;
// For each of the other files that a request maps in advance.
constexpr uint32_t kPrefetchedExtentCount = 8;

void add_query(proto::ReadExtentsRequest& request, FileHandle handle, Range range, uint32_t limit) {
  proto::ExtentQuery& query = *request.add_queries();
  query.set_inode_id(handle.inode_id);
  query.set_generation(handle.generation);
  query.set_offset(range.begin);
  query.set_length(range.get_length());
  query.set_limit(limit);
}

}  // namespace

FinalExtentCache::FinalExtentCache(Runtime& runtime, const ClusterView& cluster_view,
                                   MetadataSession& session, PublishedTreeCache& published_trees)
    : runtime_(runtime),
      session_(session),
      published_trees_(published_trees),
      cache_(cluster_view, kMaxCacheBytes) {}

void FinalExtentCache::add_file(const FileAttributes& attributes) {
  if (!attributes.has_final_contents()) return erase_file(attributes.handle);
  find_or_add_file(*cache_.get_contents(), attributes.handle, attributes.size);
}

bool FinalExtentCache::has_file(FileHandle handle) {
  if (const auto attributes = published_trees_.find_attributes(handle)) add_file(*attributes);
  return cache_.get_contents()->contains(handle);
}

void FinalExtentCache::erase_file(FileHandle handle) { cache_.get_contents()->erase(handle); }

Task<Result<MappedRange>> FinalExtentCache::map_range(FileHandle handle, Range range,
                                                      Deadline deadline) {
  const std::shared_ptr<Files> files = cache_.get_contents();
  const std::shared_ptr<File> file = find_or_add_file(*files, handle, files->at(handle)->size);
  range.end = std::clamp(file->size, range.begin, range.end);
  MappedRange mapped{.range = range, .file_size = file->size};
  if (range.get_length() == 0) co_return mapped;
  while (!file->mapped_ranges.contains(range)) {
    RangeSet missing_ranges(range);
    missing_ranges.remove(file->mapped_ranges);
    // One page has all extents of most files.
    const uint64_t offset = file->mapped_ranges.empty() ? 0 : (*missing_ranges.begin()).begin;
    QFS_CO_RETURN_IF_ERROR(co_await fetch_extents(*files, handle, file, offset, deadline));
  }
  for (auto entry = file->extents_by_end.upper_bound(range.begin);
       entry != file->extents_by_end.end() && entry->second.file_offset < range.end; ++entry) {
    entry->second.get_slice(range).copy_to_proto(mapped.extents.emplace_back());
  }
  co_return mapped;
}

std::shared_ptr<FinalExtentCache::File> FinalExtentCache::find_or_add_file(Files& files,
                                                                           FileHandle handle,
                                                                           uint64_t size) {
  std::shared_ptr<File>& file = files[handle];
  const TimePoint now = runtime_.get_time();
  if (!file || now >= file->expiry_time) {
    file = std::make_shared<File>(File{.size = size, .expiry_time = now + kExtentLifetime});
    cache_.record_insertion(sizeof(Files::value_type) + sizeof(File));
  }
  return file;
}

Task<Result<void>> FinalExtentCache::fetch_extents(Files& files, FileHandle handle,
                                                   std::shared_ptr<File> file, uint64_t offset,
                                                   Deadline deadline) {
  proto::ReadExtentsRequest request;
  add_query(request, handle, {offset, file->size}, kMaxExtentPageLength);
  std::vector<std::shared_ptr<File>> next_files;
  for (const FileAttributes& attributes : published_trees_.list_next_files(handle.inode_id)) {
    std::shared_ptr<File> next_file = find_or_add_file(files, attributes.handle, attributes.size);
    if (attributes.size == 0 || !next_file->mapped_ranges.empty()) continue;
    add_query(request, attributes.handle, {0, attributes.size}, kPrefetchedExtentCount);
    next_files.push_back(std::move(next_file));
  }
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::ReadExtentsResponse response,
      co_await session_.send_query(get_inode_partition(handle.inode_id), kReadExtents, request,
                                   deadline, {.prefers_any_replica = true}));
  if (response.pages_size() != request.queries_size()) {
    co_return make_error(ErrorCode::kProtocolError, "a partition returned {} pages for {} queries",
                         response.pages_size(), request.queries_size());
  }
  for (int i = 1; i < response.pages_size(); ++i)
    std::ignore = insert_page(*next_files[i - 1], 0, response.pages(i));
  co_return insert_page(*file, offset, response.pages(0));
}

Result<void> FinalExtentCache::insert_page(File& file, uint64_t offset,
                                           const proto::ExtentPage& page) {
  if (page.has_error()) return Failure(parse_error_record(page.error()));
  if (!page.attributes().is_frozen() && !page.attributes().is_immutable()) {
    return make_error(ErrorCode::kConflict, "a restore or recovery has made inode_id={} writable",
                      page.attributes().inode_id());
  }
  RangeSet new_ranges(Range{offset, page.end_offset()});
  new_ranges.remove(file.mapped_ranges);
  for (const Range range : new_ranges) {
    for (const proto::Extent& extent : page.extents()) {
      const FileExtent slice = FileExtent::from_proto(extent).get_slice(range);
      if (slice.length > 0) file.extents_by_end.emplace(slice.get_end(), slice);
    }
  }
  file.mapped_ranges.add(new_ranges);
  cache_.record_insertion(page.extents_size() * (sizeof(uint64_t) + sizeof(FileExtent)));
  return {};
}

}  // namespace quorumfs
