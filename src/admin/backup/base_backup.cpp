#include "admin/backup/base_backup.h"

#include <sys/file.h>

#include "replication/snapshot_page.h"

namespace quorumfs {

Result<std::unique_ptr<BaseBackup>> BaseBackup::open(const std::string& path,
                                                     const std::string& new_path,
                                                     uint64_t cluster_id) {
  using Path = std::filesystem::path;
  QFS_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  if (reader.get_header().cluster_id() != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a backup of another cluster, {:016x}",
                      path, reader.get_header().cluster_id());
  }
  // A symbolic link such as "latest" will name another backup later.
  std::error_code error;
  const Path resolved_path = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), "resolve " + path);
  if (!std::filesystem::equivalent(resolved_path.parent_path(), Path(new_path).parent_path() / ".",
                                   error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} and its base {} must be in one directory",
                      new_path, path);
  }
  QFS_ASSIGN_OR_RETURN(Descriptor lock, Descriptor::open_path(resolved_path, O_RDONLY));
  // Without the lock, check_exists() reports a deletion.
  flock(lock.get_number(), LOCK_SH);
  auto base = std::make_unique<BaseBackup>(std::move(reader), resolved_path, std::move(lock));
  while (true) {
    const uint64_t offset = base->reader_.get_offset();
    QFS_ASSIGN_OR_RETURN(const std::optional<proto::BackupPage> page, base->reader_.read_page());
    if (!page) return base;
    if (page->records().empty()) continue;
    auto& offsets = base->page_offsets_[page->partition_id()];
    // The first page also covers all lower keys.
    offsets.emplace(offsets.empty() ? "" : page->records(0).key(), offset);
  }
}

Result<void> BaseBackup::check_exists() const {
  std::error_code error;
  if (std::filesystem::equivalent(path_, fmt::format("/proc/self/fd/{}", lock_.get_number()),
                                  error))
    return {};
  return make_error(ErrorCode::kNotFound, "the base {} was deleted during the backup",
                    path_.string());
}

void BaseBackup::add_reference(proto::BackupHeader& new_header) const {
  new_header.set_base_file_name(path_.filename());
  new_header.set_base_backup_id(get_backup_identity(reader_.get_header()));
}

Result<BaseBackup::Page> BaseBackup::read_page(PartitionId partition_id,
                                               const std::string& start_key) {
  Page page;
  const auto& offsets = page_offsets_[partition_id];
  if (offsets.empty()) return page;
  const auto next = offsets.upper_bound(start_key);
  page.offset = std::prev(next)->second;
  QFS_ASSIGN_OR_RETURN(page.contents, reader_.read_page_at(page.offset));
  for (const proto::KeyValueRecord& record : page.contents.records()) {
    if (record.key() >= start_key) *page.known_records.add_records() = record;
  }
  page.request.set_known_records_hash(hash_encoded_records(page.known_records.SerializeAsString()));
  if (next != offsets.end()) page.request.set_end_key(next->first);
  return page;
}

}  // namespace quorumfs
