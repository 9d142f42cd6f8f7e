#pragma once

#include <sys/stat.h>

#include <functional>

#include "common/result.h"
#include "metadata/state/record_cache.h"
#include "proto/partition.pb.h"

namespace quorumfs {

inline bool is_directory(const proto::InodeRecord& inode) {
  return S_ISDIR(inode.attributes().mode());
}

// Returns the id that the inode has in the keys of its extents.
inline InodeId get_original_inode_id(const proto::InodeRecord& inode) {
  return inode.original_inode_id() != 0 ? inode.original_inode_id() : inode.attributes().inode_id();
}

// Returns the attributes as clients see them.
proto::InodeAttributes export_attributes(const proto::InodeRecord& inode);

// Checks that `inode`, which is null if it is absent, has `generation`. 0 accepts any.
// Errors: kFileGone.
Result<void> check_readable(const proto::InodeRecord* inode, InodeId inode_id, uint64_t generation);
// Also refuses a file without links, unless `client_id` is its `owner_client_id`.
Result<void> check_writable(const proto::InodeRecord* inode, InodeId inode_id, uint64_t generation,
                            uint64_t client_id = 0);
// Errors: kIsDirectory, kInvalidArgument.
Result<void> check_regular_file(const proto::InodeRecord& inode);
// Errors: kNotFound (`inode` is null), kNotDirectory.
Result<void> check_directory(const proto::InodeRecord* inode, InodeId inode_id);

// `name` may be any bytes; the messages are ASCII.
Failure make_entry_error(ErrorCode code, InodeId directory_id, const std::string& name,
                         std::string_view problem);
Failure make_no_attribute_error(InodeId inode_id, const std::string& name);

// Limits per inode. The list of names fits the 64 KiB that listxattr(2) can return.
inline constexpr uint32_t kMaxExtendedAttributeCount = 256;
inline constexpr uint32_t kMaxExtendedAttributeBytes = 1 << 20;

std::vector<std::string> list_extended_attribute_names(const GroupStore& store,
                                                       const proto::InodeRecord& inode);

// The inodes of one partition, which only InodeUpdate changes. Pointers to records are valid until
// the end of the command.
class InodeTable {
 public:
  InodeTable(PartitionId partition_id, GroupStore& store, proto::PartitionHeader& header);

  // Returns null if the inode is absent. The result may point to `buffer`.
  const proto::InodeRecord* find_inode(InodeId inode_id, proto::InodeRecord& buffer) const;
  // True if the generation has ended. Even a lagging replica is right when it answers true.
  bool is_known_gone(FileHandle handle) const;
  // Visits the inodes in id order from `start_id` on, until `visitor` returns false.
  void scan_inodes(InodeId start_id, TimeSlice& time_slice,
                   const std::function<bool(const proto::InodeRecord&)>& visitor) const;

  void trim_cache() { inodes_.trim(); }
  void flush_cache() { inodes_.flush(); }

 private:
  friend class InodeUpdate;

  struct InodeCodec {
    static std::string encode(const proto::InodeRecord& inode);
    static void decode(std::string_view bytes, proto::InodeRecord& inode);
  };

  proto::InodeRecord* find_inode_for_update(InodeId inode_id);
  // `inode_id` replaces that of `attributes`. It is the id of an absent inode, or 0 for a new one.
  proto::InodeRecord& create_inode(const proto::InodeAttributes& attributes, InodeId inode_id = 0);
  void erase_inode(const proto::InodeRecord& inode);
  // The root exists without a record until its first change.
  bool is_local_root(InodeId inode_id) const;
  void add_to_inode_count(const proto::InodeRecord& inode, int difference);

  PartitionId partition_id_;
  proto::PartitionHeader& header_;
  RecordCache<proto::InodeRecord, InodeCodec> inodes_;
};

}  // namespace quorumfs
