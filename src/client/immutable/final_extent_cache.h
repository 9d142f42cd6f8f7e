#pragma once

#include <absl/container/btree_map.h>

#include "client/immutable/published_tree_cache.h"
#include "protocol/file_extent.h"

namespace quorumfs {

struct MappedRange;

// The extents of frozen and published files. Compaction can move the data, but every version of
// such a file's extents has the same bytes, so they need no validation.
class FinalExtentCache {
 public:
  FinalExtentCache(Runtime& runtime, const ClusterView& cluster_view, MetadataSession& session,
                   PublishedTreeCache& published_trees);

  // Erases the file instead unless `attributes` have final contents.
  void add_file(const FileAttributes& attributes);
  bool has_file(FileHandle handle);
  // Call it after a failed read of the file's data.
  void erase_file(FileHandle handle);
  // Requires has_file(). Errors: kFileGone; kConflict (try again).
  Task<Result<MappedRange>> map_range(FileHandle handle, Range range, Deadline deadline);

 private:
  struct File {
    uint64_t size = 0;
    // The ranges whose extents and holes are known.
    RangeSet mapped_ranges;
    absl::btree_map<uint64_t, FileExtent> extents_by_end;
    TimePoint expiry_time;
  };
  using Files = absl::flat_hash_map<FileHandle, std::shared_ptr<File>>;

  // Replaces an expired entry.
  std::shared_ptr<File> find_or_add_file(Files& files, FileHandle handle, uint64_t size);
  Task<Result<void>> fetch_extents(Files& files, FileHandle handle, std::shared_ptr<File> file,
                                   uint64_t offset, Deadline deadline);
  Result<void> insert_page(File& file, uint64_t offset, const proto::ExtentPage& page);

  Runtime& runtime_;
  MetadataSession& session_;
  PublishedTreeCache& published_trees_;
  RollbackCache<Files> cache_;
};

}  // namespace quorumfs
