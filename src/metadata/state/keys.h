// The keys of a partition's store. The segment table uses the lowercase tags.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/key_encoding.h"

namespace quorumfs::keys {

inline constexpr char kSnapshotCatalogTag = '1';
inline constexpr char kSnapshotStateTag = '2';
inline constexpr char kUnpublishedDirectoryTag = '3';
inline constexpr char kPreservedIndexTag = 'A';
inline constexpr char kBranchTag = 'B';
inline constexpr char kCoordinatorTag = 'C';
inline constexpr char kEntryTag = 'D';
inline constexpr char kExtentTag = 'E';
inline constexpr char kFileHintTag = 'F';
inline constexpr char kGarbageTag = 'G';
inline constexpr char kSegmentHintTag = 'H';
inline constexpr char kInodeTag = 'I';
inline constexpr char kClaimHolderTag = 'J';
inline constexpr char kClaimTag = 'K';
inline constexpr char kFileLocksTag = 'L';
inline constexpr char kWatcherTag = 'M';
inline constexpr char kCatalogTag = 'N';
inline constexpr char kLockHolderTag = 'O';
inline constexpr char kHeaderTag = 'P';
inline constexpr char kReadLeaseTag = 'Q';
inline constexpr char kReferenceTag = 'R';
inline constexpr char kSessionTag = 'S';
inline constexpr char kRetainedFileTag = 'T';
inline constexpr char kUnconfirmedSwapTag = 'U';
inline constexpr char kUsageTag = 'V';
inline constexpr char kBranchWatermarkTag = 'W';
inline constexpr char kExtendedAttributeTag = 'X';
inline constexpr char kWriteLeaseTag = 'Y';
inline constexpr char kPreservedRowTag = 'Z';

// A tag and big-endian integers, like encode_key(), without a heap allocation.
template <std::unsigned_integral... Integers>
class FixedKey {
 public:
  explicit FixedKey(char tag, Integers... parts) {
    char* position = bytes_.data();
    *position++ = tag;
    ((boost::endian::native_to_big_inplace(parts), std::memcpy(position, &parts, sizeof parts),
      position += sizeof parts),
     ...);
  }

  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, (1 + ... + sizeof(Integers))> bytes_;
};

// Reads the parts of a key in order, after its tag.
class KeyParser {
 public:
  explicit KeyParser(std::string_view key) : key_(key) {}

  template <std::unsigned_integral Integer>
  Integer read_integer() {
    offset_ += sizeof(Integer);
    return decode_key_integer<Integer>(key_, offset_ - sizeof(Integer));
  }

 private:
  std::string_view key_;
  size_t offset_ = 1;
};

// The bounds of all keys with `tag`.
inline std::string get_tag_begin(char tag) { return std::string(1, tag); }
inline std::string get_tag_end(char tag) { return get_prefix_end(get_tag_begin(tag)); }

// With an empty `name`, these return the prefix of the inode's keys.
inline std::string make_entry_key(InodeId directory_id, std::string_view name = {}) {
  return encode_key(kEntryTag, directory_id, name);
}
inline std::string make_extended_attribute_key(InodeId inode_id, std::string_view name = {}) {
  return encode_key(kExtendedAttributeTag, inode_id, name);
}
inline std::string_view get_key_name(std::string_view key) {
  return key.substr(1 + sizeof(InodeId));
}

}  // namespace quorumfs::keys
