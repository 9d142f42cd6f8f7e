#include "common/posix_acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <bit>
#include <cstring>
#include <optional>

namespace quorumfs {
namespace {

static_assert(std::endian::native == std::endian::little);

using Entry = posix_acl_xattr_entry;

constexpr size_t kHeaderBytes = sizeof(posix_acl_xattr_header);
constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;

constexpr size_t get_entry_offset(size_t index) { return kHeaderBytes + index * sizeof(Entry); }

Entry read_entry(std::string_view acl, size_t offset) {
  Entry entry{};
  std::memcpy(&entry, acl.data() + offset, sizeof entry);
  return entry;
}

// Returns the position of the entry's three bits in a mode, if it has one.
std::optional<int> find_mode_shift(std::string_view acl, const Entry& entry) {
  if (entry.e_tag == ACL_USER_OBJ) return 6;
  if (entry.e_tag == (is_extended_acl(acl) ? ACL_MASK : ACL_GROUP_OBJ)) return 3;
  return entry.e_tag == ACL_OTHER ? std::optional(0) : std::nullopt;
}

}  // namespace

Result<void> validate_acl(std::string_view acl) {
  if (acl.empty()) return {};
  if (acl.size() > get_entry_offset(kMaxAclEntryCount)) {
    return make_error(ErrorCode::kTooLarge, "an ACL has {} entries, the limit is {}",
                      acl.size() / sizeof(Entry), kMaxAclEntryCount);
  }
  posix_acl_xattr_header header{};
  acl.copy(reinterpret_cast<char*>(&header), kHeaderBytes);
  if (acl.size() % sizeof(Entry) != kHeaderBytes || header.a_version != POSIX_ACL_XATTR_VERSION) {
    return make_error(ErrorCode::kInvalidArgument, "malformed ACL of {} bytes with version {}",
                      acl.size(), header.a_version);
  }
  // Each tag is one bit, and their order is that of the entries.
  uint32_t seen_tags = 0;
  for (size_t offset = kHeaderBytes; offset < acl.size(); offset += sizeof(Entry)) {
    const Entry entry = read_entry(acl, offset);
    const uint32_t tag = entry.e_tag;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || tag < std::bit_floor(seen_tags) ||
        (seen_tags & tag & ~kNamedTags) != 0 || entry.e_perm > 7) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the ACL entry with tag={:#x} and permissions={:o} is invalid or out of order", tag,
          entry.e_perm);
    }
    seen_tags |= tag;
  }
  const uint32_t missing_tags =
      (kRequiredTags | (seen_tags & kNamedTags ? ACL_MASK : 0)) & ~seen_tags;
  if (missing_tags == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "an ACL lacks the entries with the tags {:#x}",
                    missing_tags);
}

std::vector<AclEntry> list_acl_entries(std::string_view acl) {
  std::vector<AclEntry> entries;
  for (size_t offset = kHeaderBytes; offset < acl.size(); offset += sizeof(Entry)) {
    const Entry entry = read_entry(acl, offset);
    entries.push_back({entry.e_tag, entry.e_perm, entry.e_id});
  }
  return entries;
}

bool is_extended_acl(std::string_view acl) { return acl.size() > get_entry_offset(3); }

uint32_t get_acl_permissions(std::string_view acl) {
  uint32_t permissions = 0;
  for (size_t offset = kHeaderBytes; offset < acl.size(); offset += sizeof(Entry)) {
    const Entry entry = read_entry(acl, offset);
    if (const auto shift = find_mode_shift(acl, entry)) permissions |= entry.e_perm << *shift;
  }
  return permissions;
}

void set_acl_permissions(std::string& acl, uint32_t permissions) {
  for (size_t offset = kHeaderBytes; offset < acl.size(); offset += sizeof(Entry)) {
    Entry entry = read_entry(acl, offset);
    if (const auto shift = find_mode_shift(acl, entry)) entry.e_perm = permissions >> *shift & 7;
    std::memcpy(acl.data() + offset, &entry, sizeof entry);
  }
}

}  // namespace quorumfs
