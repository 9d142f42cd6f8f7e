// Arguments and results of Client's operations.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace quorumfs {

// As in proto::InodeAttributes.
struct InodeAcls {
  auto get_state_fields() { return std::tie(access_acl, default_acl); }

  std::string access_acl;
  std::string default_acl;
};

struct FileAttributes {
  FileHandle handle;
  // File type and permission bits, as in st_mode.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint64_t device_number = 0;
  uint64_t size = 0;
  // Bytes that are not in holes.
  uint64_t allocated_bytes = 0;
  // Changes whenever the contents change.
  uint64_t version = 0;
  int64_t atime_ns = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  // Of a directory. The root is its own parent.
  InodeId parent_id = 0;
  std::string symlink_target;
  // Mounts may buffer appends. New regular files and directories inherit it from their directory.
  bool is_buffered = false;
  // As in proto::InodeAttributes.
  bool is_write_once = false;
  bool is_frozen = false;
  bool is_immutable = false;
  bool allows_unlinked_writes = false;
  VolumeId volume_id = kRootVolumeId;
  // A directory whose subtree may still have inodes of another volume.
  bool is_converting = false;
  // Null if the inode has neither ACL.
  std::shared_ptr<const InodeAcls> acls;
  // Until then a directory's entry, mode and owner cannot change, so a kernel may cache them. In
  // the past for other types, and without ClientOptions::pins_directories, except in published
  // trees.
  TimePoint lease_expiry;

  auto get_state_fields() {
    return std::tie(handle, mode, uid, gid, link_count, device_number, size, allocated_bytes,
                    version, atime_ns, mtime_ns, ctime_ns, parent_id, symlink_target, is_buffered,
                    is_write_once, is_frozen, is_immutable, allows_unlinked_writes, volume_id,
                    is_converting, lease_expiry, acls);
  }

  bool is_directory() const { return S_ISDIR(mode); }
  bool is_regular_file() const { return S_ISREG(mode); }
  bool is_symlink() const { return S_ISLNK(mode); }
  bool has_final_contents() const { return is_regular_file() && (is_frozen || is_immutable); }
  // Whether the file is frozen, or can be by the time of its truncation.
  bool may_need_recreation() const {
    return is_regular_file() && (is_write_once || is_frozen) && !is_immutable;
  }
  // See WriterRegistry.
  bool needs_writer_registration() const {
    return is_regular_file() && is_write_once && !has_final_contents();
  }
  std::string_view get_access_acl() const { return acls ? acls->access_acl : std::string_view(); }
  std::string_view get_default_acl() const { return acls ? acls->default_acl : std::string_view(); }
  bool has_same_acls(const FileAttributes& other) const {
    return get_access_acl() == other.get_access_acl() &&
           get_default_acl() == other.get_default_acl();
  }
  bool is_volume_root() const { return handle.inode_id == get_volume_root_id(volume_id); }
};

// A file is open until the last copy of this is destroyed, which may happen on any thread and after
// the end of the Client.
using FileClaim = std::shared_ptr<const FileHandle>;

// Properties of a new inode.
struct InodeTemplate {
  // Permission bits. Only Client::create_special_file() reads the file type bits.
  uint32_t mode = 0644;
  // These bits are removed from `mode`, unless the directory has a default ACL.
  uint32_t umask = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t device_number = 0;
  // Client::create_file() then calls WriterRegistry::add_writer(), if the result needs that.
  bool registers_writer = false;
  // As SetIdBits::kClear, if an existing file is truncated or recreated.
  bool clears_set_id_bits = false;
};

// What Client::create_file() does if the name exists.
enum class CreateMode {
  kOpenExisting,
  // Fails with kAlreadyExists.
  kExclusive,
  // A POSIX truncation: other handles stay valid.
  kTruncate,
  // Empties the file and ends its generation: writes through other handles fail with kFileGone.
  kRecreate,
  // Like kExclusive, but the file gets no name, as with O_TMPFILE. It needs a FileClaim.
  kUnnamed,
};

enum class RenameMode { kReplace, kNoReplace };

// As a timestamp in AttributeChanges, selects the server's time.
inline constexpr int64_t kCurrentTime = INT64_MIN;

struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<int64_t> atime_ns;
  std::optional<int64_t> mtime_ns;
  std::optional<bool> is_buffered;
  std::optional<bool> is_write_once;
  std::optional<bool> allows_unlinked_writes;
  // As in proto::SetAttributes. They apply before `mode`.
  std::optional<std::string> access_acl;
  std::optional<std::string> default_acl;
  bool clears_set_group_id_bit = false;
  // Irreversible, and not combined with other changes. See proto::SetAttributes.
  bool sets_immutable = false;
  bool sets_removing = false;
  // As SetIdBits::kClear. It applies before `mode`, and not to a directory.
  bool clears_set_id_bits = false;
  // The change fails with kNotPermitted if the inode has another owner or group.
  std::optional<uint32_t> required_uid;
  std::optional<uint32_t> required_gid;
};

// As the offset of a write, selects the end of the file at the time of the commit.
inline constexpr uint64_t kAppendOffset = UINT64_MAX;

// Whether a write clears the setuid and setgid bits, as that of an unprivileged user must.
// kClear keeps a setgid bit without group execution, and kClearAsNonMember does not.
enum class SetIdBits { kKeep, kClear, kClearAsNonMember };

struct WriteResult {
  // The file offset of the first byte.
  uint64_t offset = 0;
  // The file's size and version directly after this write.
  uint64_t file_size = 0;
  uint64_t version = 0;
};

struct AllocationMode {
  // The range may reach beyond the end of the file without extending it.
  bool keeps_size = false;
  // The range becomes a hole.
  bool clears_range = false;
  bool clears_set_id_bits = false;
  bool clears_set_group_id_bit = false;
};

enum class ExtendedAttributeMode { kCreateOrReplace, kCreate, kReplace };

enum class LockType { kUnlocked, kShared, kExclusive };

// An advisory lock on the bytes [begin, end).
struct FileLock {
  // Distinguishes the holders within one client.
  uint64_t owner = 0;
  LockType type = LockType::kUnlocked;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  // flock and fcntl locks do not interact.
  bool is_flock = false;
  // 0 in a conflicting lock of another client.
  uint32_t process_id = 0;
  // The getsid(2) of the process that requests the lock, for LockManager::verify_locks().
  uint32_t process_session_id = 0;
};

struct DirectoryEntry {
  std::string name;
  InodeId inode_id = 0;
  // The file type bits of st_mode.
  uint32_t file_type = 0;
  // Present if requested, unless the inode is in another partition than the directory.
  std::optional<FileAttributes> attributes;
  bool is_volume_root = false;
};

struct DirectoryPage {
  // Sorted by name, without "." and "..".
  std::vector<DirectoryEntry> entries;
  bool has_more = false;
  InodeId parent_id = 0;
};

// Usable bytes, after the overhead of erasure coding.
struct FileSystemUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  // What is left of a volume's byte limit. The cluster may have less space available.
  std::optional<uint64_t> unused_bytes;
  // Both are 0 while they are unknown.
  uint64_t inode_capacity = 0;
  uint64_t available_inode_count = 0;
};

}  // namespace quorumfs
