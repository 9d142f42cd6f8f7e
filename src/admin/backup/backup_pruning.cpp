#include "admin/backup/backup_pruning.h"

#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <set>

#include "admin/backup/backup_file.h"
#include "cluster/backup_retention.h"
#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

// Returns nullopt for a file that is no backup, or has been deleted.
Result<std::optional<proto::BackupHeader>> read_header(const fs::path& path) {
  const Result<BackupReader> reader = BackupReader::open(path);
  if (reader) return reader->get_header();
  if (has_error(reader, ErrorCode::kCorruption) || has_error(reader, ErrorCode::kNotFound))
    return std::nullopt;
  return Failure(reader.error());
}

// Removes from `names` the files of `directory` that are needed.
Result<void> exclude_needed_files(const fs::path& directory, std::set<std::string>& names,
                                  uint64_t cluster_id, const proto::BackupRetention& retention) {
  std::map<std::string, std::string> base_names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    std::error_code ignored;
    if (!entry->is_regular_file(ignored)) continue;
    auto readable_header = read_header(entry->path());
    // Another user's file may be an incremental backup, with any older file as its base.
    if (has_error(readable_header, ErrorCode::kPermissionDenied)) {
      std::erase_if(names, [&](const std::string& name) {
        return fs::last_write_time(directory / name, ignored) <= entry->last_write_time(ignored);
      });
      continue;
    }
    QFS_ASSIGN_OR_RETURN(const auto header, std::move(readable_header));
    if (!header) continue;
    base_names[entry->path().filename()] = header->base_file_name();
    if (header->cluster_id() != cluster_id || is_backup_retained(retention, header->backup_id()))
      names.erase(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), "list " + directory.string());
  for (size_t previous_count = 0; previous_count != names.size();) {
    previous_count = names.size();
    for (const auto& [name, base_name] : base_names) {
      if (!names.contains(name)) names.erase(base_name);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> prune_backups(const std::vector<std::string>& paths,
                                               uint64_t cluster_id,
                                               const proto::BackupRetention& retention) {
  std::map<fs::path, std::set<std::string>> names_by_directory;
  // A backup locks its base until its own file names that. See BaseBackup::open().
  std::vector<Descriptor> locked_files;
  for (const fs::path path : std::set(paths.begin(), paths.end())) {
    if (Result<Descriptor> file = Descriptor::open_path(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW)) {
      if (flock(file->get_number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) continue;
      locked_files.push_back(std::move(*file));
    }
    names_by_directory[path.parent_path() / "."].insert(path.filename());
  }
  for (auto& [directory, names] : names_by_directory)
    QFS_RETURN_IF_ERROR(exclude_needed_files(directory, names, cluster_id, retention));
  std::vector<std::string> kept_paths;
  for (const fs::path path : paths) {
    if (!names_by_directory[path.parent_path() / "."].contains(path.filename())) {
      kept_paths.push_back(path);
    } else if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return make_system_error(errno, "delete " + path.string());
    }
  }
  return kept_paths;
}

}  // namespace quorumfs
