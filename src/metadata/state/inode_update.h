#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// A file gets a hint once it has gained kFileHintExtentCount extents shorter than this.
inline constexpr uint32_t kSmallExtentLength = 64 << 10;
inline constexpr uint64_t kFileHintExtentCount = 16;

// Returns the attributes with which every new inode of `mode` starts.
proto::InodeAttributes make_initial_attributes(uint32_t mode, InodeId directory_id,
                                               int64_t time_ns);

// The only way to create, change or delete an inode, with its entries, extents and extended
// attributes. It is valid within one command. No change can fail, so all checks come first.
class InodeUpdate {
 public:
  // Loads the inode into the cache. Most methods require that it exists.
  InodeUpdate(PartitionTables& tables, InodeId inode_id)
      : tables_(tables), record_(tables.inodes.find_inode_for_update(inode_id)) {
    if (exists()) tables.usage.track_inode(*record_, /*is_new=*/false);
  }
  // See InodeTable::create_inode().
  static InodeUpdate create_inode(PartitionTables& tables, const proto::InodeAttributes& attributes,
                                  InodeId inode_id = 0) {
    proto::InodeRecord& record = tables.inodes.create_inode(attributes, inode_id);
    record.set_birth_id(tables.snapshots.get_stamp(attributes.volume_id()));
    tables.usage.track_inode(record, /*is_new=*/true);
    return {tables, record.attributes().inode_id()};
  }
  InodeUpdate(const InodeUpdate&) = delete;

  bool exists() const { return record_ != nullptr; }
  const proto::InodeRecord* find_record() const { return record_; }
  const proto::InodeRecord& get_record() const { return *record_; }
  const proto::InodeAttributes& get_attributes() const { return record_->attributes(); }
  InodeId get_inode_id() const { return get_attributes().inode_id(); }
  const PartitionTables& get_tables() const { return tables_; }
  PartitionTables& get_tables() { return tables_; }

  // Every change that a client can see starts with this call, which preserves the inode for
  // snapshots and sets ctime.
  proto::InodeAttributes& change_attributes(int64_t time_ns);
  // Stores `extents` without gaps from `offset` on, and extends the file to their end.
  void write_extents(uint64_t offset, const ExtentList& extents, int64_t time_ns);
  // Makes `range` a hole.
  void clear_range(Range range, int64_t time_ns);
  void resize_file(uint64_t size, int64_t time_ns);
  // Clears the setuid bit, and the setgid bit if the file is group-executable.
  void clear_set_id_bits(int64_t time_ns, bool is_non_member = false);
  // Replaces the `old_entry` of `step` with its `new_entry`, in this directory. The snapshots
  // after `cut_id` have the change.
  void replace_entry(const proto::TransactionStep& step, int64_t time_ns, SnapshotId cut_id);
  // `attribute_count` and `value_bytes` are the inode's totals after the change.
  void set_extended_attribute(const proto::SetExtendedAttribute& request, uint32_t attribute_count,
                              uint32_t value_bytes, int64_t time_ns);
  // These two maintain `directory_ids`, and ignore a directory.
  void add_directory_id(InodeId directory_id);
  void remove_directory_id(InodeId directory_id);
  // Moves the contents to a new inode that is retained for their readers, in constant time.
  void retain_generation(int64_t time_ns);
  // Copies a batch of this frozen file's extents to an inode that is retained for its readers.
  // Returns true once that has all of them. Call raise_generation() then.
  bool copy_generation(int64_t time_ns);
  // The new generation has the same contents, is not frozen and has no writers.
  void raise_generation(int64_t time_ns);
  // Empties the file and raises its generation.
  void start_generation(int64_t time_ns);
  // Deletes the inode with everything that belongs to it.
  void delete_inode();

  // For the changes that keep the contents and ctime: swaps, garbage collection and file locks.
  proto::InodeRecord& change_internal_state() { return *record_; }
  void clear_file_hint();

  // Reports the finished change of a file by `request` to the mounts that have it open.
  void notify_watchers(const proto::MutationRequest& request) const;

 private:
  void preserve_inode();
  // Call preserve_inode() first.
  void preserve_extended_attributes();
  void update_file_hint(const FileExtent& written_extent);

  PartitionTables& tables_;
  proto::InodeRecord* record_;
};

}  // namespace quorumfs
