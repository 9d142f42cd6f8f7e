// The blocking client library. Every method is thread-safe and throws quorumfs::api::Error.
// Paths are arbitrary bytes and start at the root of the file system, with or without a leading
// slash. The library does not check permissions: it can use every file in the volumes of its
// credential.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "quorumfs/error.h"

namespace quorumfs::api {

// The limit of one atomic write or read.
inline constexpr size_t kMaxTransferBytes = size_t{64} << 20;

struct FileStatus {
  uint64_t inode = 0;
  uint64_t generation = 0;
  // File type and permission bits, as in st_mode.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint64_t size = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
};

struct DirectoryEntry {
  std::string name;
  uint64_t inode = 0;
  // The file type bits of st_mode.
  uint32_t file_type = 0;
};

// What FileSystem::create_file() does if the path exists.
enum class IfExists {
  // Throws already_exists.
  kFail,
  kOpen,
  // Empties the file, as O_TRUNC does. Other handles stay valid, unless the file was frozen.
  kTruncate,
  // Empties the file and ends its generation: writes through other handles get FileGoneError.
  kRecreate,
};

// In FileSystem::set_volume_limits(), removes a limit.
inline constexpr uint64_t kNoLimit = UINT64_MAX;

struct VolumeLimits {
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> inode_limit;
};

struct Volume {
  std::string path;
  uint64_t volume_id = 0;
  bool is_converting = false;
  // An absent limit is unlimited.
  VolumeLimits limits;
  // By uid.
  std::map<uint32_t, VolumeLimits> user_limits;
};

struct Usage {
  // As in st_blocks: without holes, and rounded up to 512 bytes per file.
  uint64_t used_bytes = 0;
  uint64_t inode_count = 0;
};

// Without nested volumes.
struct VolumeUsage : Usage {
  // By uid.
  std::map<uint32_t, Usage> users;
  // File data that only snapshots have. It is not part of the used bytes.
  uint64_t preserved_bytes = 0;
};

struct Snapshot {
  std::string name;
  int64_t time_ns = 0;
  std::vector<std::string> holders;
  // A restore or recovery has lost a part of it.
  bool is_damaged = false;
};

struct SnapshotChange {
  // "created", "deleted", "moved" or "changed".
  std::string kind;
  // From the volume's root, in the new snapshot unless the entry is deleted.
  std::string path;
  // Of a moved entry.
  std::string old_path;
  // The file type bits of st_mode.
  uint32_t file_type = 0;
};

namespace detail {
class OpenFile;
class Session;
}  // namespace detail

// A handle to one generation of a regular file. It has no position and buffers nothing. Until
// its last copy is destroyed, it reads the file's last contents after a delete, replacement or
// recreation, and their space stays in use. It keeps the session of its FileSystem alive.
class File {
 public:
  // Each returns once `data` is durable and visible to every client, or throws within the write
  // timeout (2 s by default). A write is atomic. Over kMaxTransferBytes it throws file_too_large.
  void write(uint64_t offset, std::string_view data) const;
  // Returns the offset at which `data` was placed.
  uint64_t append(std::string_view data) const;

  // Reads from one version of the file, which includes every write acknowledged before the call.
  // Returns fewer than `length` bytes only at the end of the file or beyond kMaxTransferBytes.
  size_t read(uint64_t offset, char* destination, size_t length) const;
  std::string read(uint64_t offset, size_t length) const;

  void truncate(uint64_t size) const;
  FileStatus get_status() const;

  // Keeps a file in a write-once tree from freezing until close(). Without it, a handle of
  // open_file() does so from its first write.
  void register_writer() const;
  // Ends the writing through this handle and its copies, which freezes a file in a write-once tree.
  // The destruction of the last copy does so too. In an outage, the freeze follows after the
  // return.
  void close() const;

 private:
  friend class FileSystem;
  File(std::shared_ptr<detail::OpenFile> open_file, uint64_t inode, uint64_t generation);

  std::shared_ptr<detail::OpenFile> open_file_;
  uint64_t inode_;
  uint64_t generation_;
};

// One client of a cluster, with a background thread. Copies share it. It cannot be used in the
// child of a fork(); create another one there.
class FileSystem {
 public:
  // Connects to the cluster. An empty `config_path` selects $QUORUMFS_CONFIG. `overrides` replaces
  // keys of the configuration, for example {{"client.read_cache_bytes", "0"}}.
  explicit FileSystem(const std::string& config_path = "",
                      const std::map<std::string, std::string>& overrides = {});

  // This method, get_status(), list_directory(), visit_directory() and read_symlink() accept paths
  // through `.snapshots`. A change of such a File throws not_permitted.
  File open_file(const std::string& path) const;
  // The same, with File::register_writer(). A frozen file first gets a writable generation with the
  // same contents, as it does from create_file() with IfExists::kOpen.
  File open_file_for_update(const std::string& path) const;
  // A new file gets `permissions` as they are, and the effective user and group of the process.
  File create_file(const std::string& path, IfExists if_exists = IfExists::kFail,
                   uint32_t permissions = 0644) const;
  File recreate_file(const std::string& path, uint32_t permissions = 0644) const {
    return create_file(path, IfExists::kRecreate, permissions);
  }
  // Once the removal of the last link returns, writes to the file get FileGoneError on every
  // client.
  void remove_file(const std::string& path) const;
  // Atomic. The handles of a file that it replaces get FileGoneError for writes.
  void rename(const std::string& old_path, const std::string& new_path, bool replace = true) const;
  FileStatus get_status(const std::string& path, bool follow_symlink = true) const;
  void set_permissions(const std::string& path, uint32_t permissions) const;

  void create_directory(const std::string& path, uint32_t permissions = 0755) const;
  // Creates missing ancestors too, and succeeds if the directory exists.
  void create_directories(const std::string& path, uint32_t permissions = 0755) const;
  void remove_directory(const std::string& path) const;
  // Removes a file, a symlink, or a directory with its contents. Once it returns, writes to each
  // file without another link get FileGoneError. After an error, a part of the tree remains.
  void remove_tree(const std::string& path) const;
  // Returns the entries in name order, without "." and "..".
  std::vector<DirectoryEntry> list_directory(const std::string& path) const;
  // Calls `visitor` for each entry on the calling thread, with one page of entries in memory.
  void visit_directory(const std::string& path,
                       const std::function<void(const DirectoryEntry&)>& visitor) const;

  void create_symlink(const std::string& target, const std::string& path) const;
  std::string read_symlink(const std::string& path) const;
  void create_hard_link(const std::string& existing_path, const std::string& new_path) const;

  // Files that are then created in the directory `path` freeze at their last close.
  void set_write_once(const std::string& path, bool is_write_once = true) const;
  bool is_frozen(const std::string& path) const;
  // Makes a tree immutable, irreversibly. Without `allow_shared_links`, a file with a hard link
  // outside the tree gives too_many_links.
  void publish_tree(const std::string& path, bool allow_shared_links = false) const;
  bool is_published(const std::string& path) const;
  // Deletes a published tree.
  void unpublish_tree(const std::string& path) const;

  // The `path` of a volume is that of its root. Returns the volumes in path order.
  std::vector<Volume> list_volumes() const;
  VolumeUsage get_volume_usage(const std::string& path) const;
  // These four throw unauthenticated unless the configuration has the node key as admin_key_file.
  void create_volume(const std::string& path, uint32_t permissions = 0755) const;
  // Makes an existing directory a volume, without moving data. Repeat it after an interruption.
  void convert_to_volume(const std::string& path) const;
  // An absent limit is unchanged. With `uid`, the limits apply to the files of that owner.
  void set_volume_limits(const std::string& path, const VolumeLimits& limits,
                         std::optional<uint32_t> uid = std::nullopt) const;
  void delete_volume(const std::string& path, bool removes_contents = false) const;

  // `volume` is the path of a volume's root. Returns its snapshots, oldest first.
  std::vector<Snapshot> list_snapshots(const std::string& volume) const;
  // In these two, `path` starts at the volume's root, and no symlink is followed.
  std::vector<std::string> list_snapshot_directory(const std::string& volume,
                                                   const std::string& name,
                                                   const std::string& path) const;
  // Returns fewer than `length` bytes only at the end of the file.
  std::string read_snapshot_file(const std::string& volume, const std::string& name,
                                 const std::string& path, uint64_t offset, uint64_t length) const;
  // Returns the changes from the snapshot `old_name` to the later one `new_name`, in path order.
  std::vector<SnapshotChange> diff_snapshots(const std::string& volume, const std::string& old_name,
                                             const std::string& new_name) const;
  // Copies `source_path`, which starts at the volume's root, with its metadata. With `is_resumed`,
  // `new_path` may be an unfinished restore, whose files of equal size and mtime are kept.
  void restore_snapshot(const std::string& volume, const std::string& name,
                        const std::string& source_path, const std::string& new_path,
                        bool is_resumed = false) const;
  // A snapshot cannot be deleted while it has a holder.
  void hold_snapshot(const std::string& volume, const std::string& name,
                     const std::string& holder) const;
  void release_snapshot(const std::string& volume, const std::string& name,
                        const std::string& holder) const;
  // These three need admin_key_file.
  void create_snapshot(const std::string& volume, const std::string& name) const;
  void delete_snapshot(const std::string& volume, const std::string& name) const;
  // Sets how many snapshots to keep. An absent count is unchanged, and 0 stops that schedule.
  void set_snapshot_schedule(const std::string& volume, std::optional<uint32_t> hourly_count,
                             std::optional<uint32_t> daily_count) const;

 private:
  File open_existing_file(const std::string& path, bool is_update) const;

  std::shared_ptr<detail::Session> session_;
};

}  // namespace quorumfs::api
