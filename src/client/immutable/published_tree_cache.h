#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "client/file_types.h"
#include "client/immutable/rollback_cache.h"
#include "client/metadata_session.h"

namespace quorumfs {

// How long a published tree can stay visible to a process inside it, after its deletion.
inline constexpr Duration kPublishedCacheLifetime = 10min;

struct PublishedEntry {
  // Absent if the name does not exist. Their `lease_expiry` is `expiry_time` if they are immutable.
  std::optional<FileAttributes> attributes;
  TimePoint expiry_time;
};

// The listings of published directories, with the attributes of the published inodes in them. One
// listing answers all lookups in its directory. See docs/design/immutable-files.md.
class PublishedTreeCache {
 public:
  PublishedTreeCache(Runtime& runtime, const ClusterView& cluster_view, MetadataSession& session,
                     Duration operation_timeout);

  // Does nothing unless `attributes` are those of a published directory.
  void add_directory(const FileAttributes& attributes);
  bool has_directory(InodeId directory_id);
  // These two require has_directory(). Errors: kFileGone (it was unpublished), kNameTooLong.
  Task<Result<PublishedEntry>> look_up_entry(InodeId directory_id, std::string name);
  Task<Result<DirectoryPage>> read_directory(InodeId directory_id, std::string start_after);

  // A `handle.generation` of 0 selects the current generation.
  std::optional<FileAttributes> find_attributes(FileHandle handle);
  // For an inode whose link count this client has changed.
  void erase_attributes(InodeId inode_id);
  // Returns published files of the same directory and partition, starting after `inode_id`. Their
  // number grows with each call for that directory.
  std::vector<FileAttributes> list_next_files(InodeId inode_id);

 private:
  // All entries from one name on, up to the last entry or, without `has_more`, the last name.
  struct Page {
    bool reaches_name(const std::string& name) const;

    // Its entries have no attributes.
    DirectoryPage listing;
    TimePoint expiry_time;
    // The partitions that have been asked for the attributes of all their inodes in `listing`.
    std::set<PartitionId> fetched_partition_ids;
    size_t next_file_count = 0;
  };
  struct Directory {
    uint64_t entry_count = 0;
    // By their start names.
    std::map<std::string, std::shared_ptr<Page>> pages;
    Semaphore fetch_mutex{1};
  };
  struct Inode {
    FileAttributes attributes;
    std::weak_ptr<Page> page;
  };
  struct Contents {
    absl::flat_hash_map<InodeId, std::unique_ptr<Directory>> directories;
    absl::flat_hash_map<InodeId, Inode> inodes;
  };

  Task<Result<std::shared_ptr<Page>>> load_page(Contents& contents, InodeId directory_id,
                                                const std::string& name, uint32_t limit,
                                                Deadline deadline);
  Task<Result<std::shared_ptr<Page>>> fetch_page(Contents& contents, InodeId directory_id,
                                                 const std::string& start_name, uint32_t limit,
                                                 Deadline deadline);
  Task<Result<FileAttributes>> fetch_attributes(Contents& contents, std::shared_ptr<Page> page,
                                                InodeId inode_id, Deadline deadline);
  FileAttributes insert_attributes(Contents& contents, const std::shared_ptr<Page>& page,
                                   const proto::InodeAttributes& attributes);

  Runtime& runtime_;
  MetadataSession& session_;
  const Duration timeout_;
  RollbackCache<Contents> cache_;
};

}  // namespace quorumfs
