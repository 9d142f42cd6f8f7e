#include "admin/backup/partial_file.h"

#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <optional>

#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

constexpr const char* kAbandonedSuffix = ".abandoned";

std::string make_cluster_infix(uint64_t cluster_id) {
  return fmt::format(".partial-{:x}-", cluster_id);
}

std::string make_partial_path(const std::string& backup_path, const PartialFile& file,
                              ino_t inode_number) {
  return fmt::format("{}{}{:x}-{:x}", backup_path, make_cluster_infix(file.cluster_id),
                     file.backup_id, inode_number);
}

std::optional<PartialFile> claim_file(const std::filesystem::path& path,
                                      const PartialFile& own_file) {
  const std::string name = path.filename();
  const std::string infix = make_cluster_infix(own_file.cluster_id);
  const size_t infix_index = name.rfind(infix);
  if (infix_index == std::string::npos) return std::nullopt;
  PartialFile file = own_file;
  file.backup_id = std::strtoull(name.c_str() + infix_index + infix.size(), nullptr, 16);
  if (file.backup_id == own_file.backup_id) return std::nullopt;
  const Result<Descriptor> descriptor = Descriptor::open_path(path, O_RDWR | O_NOFOLLOW);
  struct stat status{};
  if (!descriptor || flock(descriptor->get_number(), LOCK_EX | LOCK_NB) != 0 ||
      fstat(descriptor->get_number(), &status) != 0 || status.st_uid != own_file.owner_id)
    return std::nullopt;
  const std::string partial_name =
      make_partial_path(name.substr(0, infix_index), file, status.st_ino);
  const std::string abandoned_name = partial_name + kAbandonedSuffix;
  // A copy or a second hard link can belong to a backup that has finished since.
  if ((name != partial_name && name != abandoned_name) || status.st_nlink != 1) return std::nullopt;
  file.path = path.parent_path() / abandoned_name;
  if (std::rename(path.c_str(), file.path.c_str()) != 0) return std::nullopt;
  return file;
}

// A command that is killed before register_partial_file() leaves such a file, and no retention.
void remove_if_unregistered(const std::filesystem::path& path, uid_t owner_id) {
  constexpr time_t kMinAgeSeconds = 3600;
  struct stat status{};
  if (fnmatch("*.partial-??????", path.c_str(), 0) == 0 && lstat(path.c_str(), &status) == 0 &&
      S_ISREG(status.st_mode) && status.st_size == 0 && status.st_uid == owner_id &&
      status.st_mtime < time(nullptr) - kMinAgeSeconds) {
    unlink(path.c_str());
  }
}

}  // namespace

Result<PartialFile> register_partial_file(int descriptor, const std::string& temporary_path,
                                          const std::string& backup_path, uint64_t cluster_id,
                                          uint64_t backup_id) {
  // On a file system without locks, claim_file() fails too.
  flock(descriptor, LOCK_EX | LOCK_NB);
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return make_system_error(errno, "create " + backup_path);
  PartialFile file{.cluster_id = cluster_id, .backup_id = backup_id, .owner_id = status.st_uid};
  file.path = make_partial_path(backup_path, file, status.st_ino);
  if (std::rename(temporary_path.c_str(), file.path.c_str()) != 0)
    return make_system_error(errno, "create " + backup_path);
  return file;
}

std::vector<PartialFile> claim_abandoned_files(const PartialFile& own_file) {
  const auto directory = std::filesystem::path(own_file.path).parent_path();
  // A listing can repeat a file that is renamed meanwhile.
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.empty() ? "." : directory, error), end;
       entry != end; entry.increment(error))
    paths.push_back(entry->path());
  std::vector<PartialFile> files;
  for (const std::filesystem::path& path : paths) {
    remove_if_unregistered(path, own_file.owner_id);
    if (auto file = claim_file(path, own_file)) files.push_back(std::move(*file));
  }
  return files;
}

}  // namespace quorumfs
