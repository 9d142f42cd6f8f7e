#pragma once

#include "client/mirror/mirror_pass.h"
#include "client/snapshots/snapshot_source.h"

namespace quorumfs {

// Compares a mirror's target with the new snapshot, entry by entry, and corrects each difference.
// It assumes nothing about the target, except that a file with the size and mtime of its source has
// its contents unless it is stale. A copy that fails leaves the target's earlier file in place.
class TargetComparison {
 public:
  enum class Scope {
    kAllEntries,
    // Skips the existing entries that the diff lacks.
    kChangedEntries,
  };

  // `report_failure` receives the error of each entry that still differs.
  TargetComparison(MirrorPass& pass, Scope scope, TreeWalk::ErrorHandler report_failure);

  // Fails only in an outage. Afterwards, the pass has only the inodes that are still stale.
  Task<Result<void>> correct_target();

 private:
  struct Entry {
    SourceEntry source;
    // Absent if the target lacks the entry.
    std::optional<TargetStatus> status;
    bool is_stale = false;
  };
  struct FirstLink {
    std::string path;
    Event is_stored;
    // In the target.
    Result<InodeId> inode_id;
  };

  Task<void> record_failure(Result<void> result);
  Task<Result<void>> visit_entry(std::string path, DirectoryEntry source_entry, bool is_stale);
  Task<Result<void>> correct_entry(Entry& entry, DirectoryEntry source_entry);
  Task<Result<void>> correct_directory(Entry entry);
  Task<Result<void>> correct_children(const Entry& directory, std::vector<DirectoryEntry> children,
                                      std::set<std::string> target_names);
  Task<Result<void>> correct_linked_file(Entry entry);
  Task<Result<void>> correct_file(Entry entry);
  Task<Result<void>> correct_metadata(SourceEntry source, std::optional<TargetStatus> status);
  Task<Result<void>> copy_file(Entry entry);
  Task<Result<void>> try_copy_file(Entry entry);
  Task<Result<void>> remove_entry(std::string path);

  MirrorPass& pass_;
  MirrorTarget& target_;
  const Scope scope_;
  const TreeWalk::ErrorHandler report_failure_;
  SnapshotSource source_;
  TreeCopy copy_;
  // By the inode ids of the source.
  std::map<InodeId, FirstLink> first_links_;
  // The source inode of each inode of the target that has several links.
  std::map<InodeId, InodeId> source_ids_;
  // Directories whose modes would make the paths of `first_links_` unusable, children first.
  std::vector<SourceEntry> postponed_directories_;
  std::set<InodeId> remaining_stale_ids_;
  std::set<InodeId> corrected_stale_ids_;
  // The stale inodes that were not visited may be below that directory.
  bool has_failed_directory_ = false;
  // After a lack of space, each copy takes all permits and so runs alone.
  static constexpr uint64_t kCopyPermitCount = UINT32_MAX;
  Semaphore copy_permits_{kCopyPermitCount};
  bool lacks_space_ = false;
  Result<void> outage_;
};

}  // namespace quorumfs
