#include "client/mirror/target_comparison.h"

#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

std::string get_child_path(const std::string& directory_path, const std::string& name) {
  if (directory_path != ".") return join_path(directory_path, name);
  return name == kMirrorDirectoryName ? kSourceMirrorPath : name;
}

Task<Result<std::vector<DirectoryEntry>>> read_all_entries(EntryPageReader read_page) {
  std::vector<DirectoryEntry> entries;
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> page, co_await read_page());
    if (page.empty()) co_return entries;
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace

TargetComparison::TargetComparison(MirrorPass& pass, Scope scope,
                                   TreeWalk::ErrorHandler report_failure)
    : pass_(pass),
      target_(pass.target),
      scope_(scope),
      report_failure_(std::move(report_failure)),
      source_(pass.client, {pass.diff.snapshots.volume_id, pass.diff.snapshots.new_id}),
      copy_(source_, target_.get_destination(), pass.walk, /*preserves_metadata=*/true) {}

Task<Result<void>> TargetComparison::correct_target() {
  const DirectoryEntry root{.inode_id = get_volume_root_id(pass_.diff.snapshots.volume_id),
                            .file_type = S_IFDIR};
  QFS_CO_RETURN_IF_ERROR(co_await visit_entry(".", root, /*is_stale=*/false));
  for (const SourceEntry& directory : postponed_directories_)
    co_await record_failure(co_await correct_metadata(directory, std::nullopt));
  QFS_CO_RETURN_IF_ERROR(outage_);
  co_await record_failure(
      ignore_error(ErrorCode::kNotFound, co_await target_.remove_tree(kMirrorStagingPath)));
  std::erase_if(pass_.stale_inode_ids, [this](InodeId inode_id) {
    return !has_failed_directory_ || corrected_stale_ids_.contains(inode_id);
  });
  pass_.stale_inode_ids.merge(remaining_stale_ids_);
  co_return outage_;
}

Task<void> TargetComparison::record_failure(Result<void> result) {
  if (result || !outage_) co_return;
  Result<void> outage = co_await pass_.check_no_outage(result.error());
  if (outage) co_return report_failure_(result.error());
  outage_ = std::move(outage);
}

// It never fails, because a TreeWalk stops after many errors.
Task<Result<void>> TargetComparison::visit_entry(std::string path, DirectoryEntry source_entry,
                                                 bool is_stale) {
  if (!outage_) co_return {};
  const InodeId inode_id = source_entry.inode_id;
  const bool is_directory = S_ISDIR(source_entry.file_type);
  const bool is_listed = pass_.stale_inode_ids.contains(inode_id);
  Entry entry{.source = {.path = std::move(path)}, .is_stale = is_stale || is_listed};
  const Result<void> result = co_await correct_entry(entry, std::move(source_entry));
  if (!result && entry.is_stale) remaining_stale_ids_.insert(inode_id);
  if (!result && is_directory) has_failed_directory_ = true;
  // Another link of a file can be below a directory that fails.
  if (result && is_listed && (is_directory || entry.source.attributes.link_count == 1))
    corrected_stale_ids_.insert(inode_id);
  co_await record_failure(result);
  co_return {};
}

// Clears `is_stale` of an entry whose difference the next run will see anyway.
Task<Result<void>> TargetComparison::correct_entry(Entry& entry, DirectoryEntry source_entry) {
  const std::string& path = entry.source.path;
  const FileAttributes& source = entry.source.attributes;
  QFS_CO_ASSIGN_OR_RETURN(entry.source.attributes,
                          co_await source_.get_attributes(path, std::move(source_entry)));
  Result<TargetStatus> status = co_await target_.get_status(path);
  if (has_error(status, ErrorCode::kCorruption)) {
    // A recovery of the target has lost the entry's inode.
    QFS_CO_RETURN_IF_ERROR(co_await remove_entry(path));
  } else if (!has_error(status, ErrorCode::kNotFound)) {
    QFS_CO_ASSIGN_OR_RETURN(entry.status, std::move(status));
  }
  entry.is_stale = entry.is_stale && entry.status && entry.status->resembles_source(source);
  if (source.is_directory()) co_return co_await correct_directory(entry);
  // The link count can lack a link that was being created during the snapshot.
  const auto change = pass_.diff.inodes.find(source.handle.inode_id);
  const bool has_links = source.link_count > 1 || (change != pass_.diff.inodes.end() &&
                                                   change->second.links[kNewSide].size() > 1);
  co_return co_await (has_links ? correct_linked_file(entry) : correct_file(entry));
}

Task<Result<void>> TargetComparison::correct_directory(Entry entry) {
  const std::string& path = entry.source.path;
  const FileAttributes& source = entry.source.attributes;
  QFS_CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> children,
                          co_await read_all_entries(source_.open_directory(entry.source)));
  std::set<std::string> names;
  bool is_foreign = entry.status && entry.status->is_foreign;
  if (!entry.status || !entry.status->attributes.is_directory()) {
    QFS_CO_RETURN_IF_ERROR(
        co_await (entry.status ? remove_entry(path)
                               : target_.make_directory_writable(get_target_directory_path(path))));
    QFS_CO_RETURN_IF_ERROR(co_await create_private_directory(target_, path));
  } else if (!is_foreign) {
    if ((~entry.status->attributes.mode & (S_IRUSR | S_IXUSR)) != 0)
      QFS_CO_RETURN_IF_ERROR(co_await target_.make_directory_writable(path));
    QFS_CO_ASSIGN_OR_RETURN(names, co_await target_.list_names(path));
    if (path == "." && !co_await target_.get_status(kSourceMirrorPath))
      names.erase(kMirrorDirectoryName);
    is_foreign = path != "." && names.contains(kMirrorDirectoryName) &&
                 std::ranges::count(children, kMirrorDirectoryName, &DirectoryEntry::name) == 0;
  }
  if (is_foreign) {
    // The directory of a nested volume can be the target of that volume's own mirror.
    if (source.volume_id != pass_.diff.snapshots.volume_id) co_return {};
    co_return make_error(ErrorCode::kBusy,
                         "{} in the target is another volume, file system or mirror", path);
  }
  QFS_CO_RETURN_IF_ERROR(co_await correct_children(entry, std::move(children), std::move(names)));
  if (!outage_) co_return {};
  if ((source.mode & S_IXUSR) == 0) {
    postponed_directories_.push_back(entry.source);
    co_return {};
  }
  // This failure leaves no entry stale.
  co_await record_failure(co_await correct_metadata(entry.source, std::nullopt));
  co_return {};
}

Task<Result<void>> TargetComparison::correct_children(const Entry& directory,
                                                      std::vector<DirectoryEntry> children,
                                                      std::set<std::string> target_names) {
  std::erase_if(children, [&](const DirectoryEntry& child) {
    return target_names.erase(child.name) > 0 && scope_ == Scope::kChangedEntries &&
           !directory.is_stale && !pass_.diff.inodes.contains(child.inode_id);
  });
  const std::vector surplus_names(target_names.begin(), target_names.end());
  const std::string& path = directory.source.path;
  co_await run_with_concurrency(
      surplus_names.size(), pass_.walk.get_file_concurrency(), [&](size_t index) -> Task<void> {
        if (outage_)
          co_await record_failure(
              co_await remove_entry(get_child_path(path, surplus_names[index])));
      });
  const auto read_page = [&]() -> Task<Result<std::vector<DirectoryEntry>>> {
    co_return std::exchange(children, {});
  };
  co_return co_await pass_.walk.visit_entries(read_page, [&](const DirectoryEntry& child) {
    return visit_entry(get_child_path(path, child.name), child, directory.is_stale);
  });
}

Task<Result<void>> TargetComparison::correct_linked_file(Entry entry) {
  const std::string& path = entry.source.path;
  const auto [found, is_first_link] =
      first_links_.try_emplace(entry.source.attributes.handle.inode_id);
  FirstLink& first_link = found->second;
  if (is_first_link) {
    first_link.path = path;
    const Result<void> result = co_await correct_file(entry);
    Result<TargetStatus> status = co_await target_.get_status(path);
    if (!ignore_error(ErrorCode::kNotSupported, result)) status = Failure(result.error());
    first_link.inode_id =
        status.map([](const TargetStatus& file) { return file.attributes.handle.inode_id; });
    first_link.is_stored.set();
    co_return result;
  }
  co_await first_link.is_stored.wait();
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, first_link.inode_id));
  if (entry.status && entry.status->attributes.handle.inode_id == *first_link.inode_id)
    co_return {};
  if (entry.status && entry.status->attributes.is_directory())
    QFS_CO_RETURN_IF_ERROR(co_await remove_entry(path));
  QFS_CO_RETURN_IF_ERROR(co_await target_.make_directory_writable(get_target_directory_path(path)));
  co_return co_await target_.link_entry(first_link.path, path);
}

Task<Result<void>> TargetComparison::correct_file(Entry entry) {
  const FileAttributes& source = entry.source.attributes;
  bool is_current = entry.status && !entry.is_stale && entry.status->resembles_source(source);
  if (is_current && entry.status->attributes.link_count > 1) {
    const auto claim =
        source_ids_.try_emplace(entry.status->attributes.handle.inode_id, source.handle.inode_id);
    is_current = claim.first->second == source.handle.inode_id;
  }
  co_return co_await (is_current ? correct_metadata(entry.source, entry.status) : copy_file(entry));
}

Task<Result<void>> TargetComparison::correct_metadata(SourceEntry source,
                                                      std::optional<TargetStatus> status) {
  CopiedMetadata metadata{.attributes = source.attributes, .is_preserved = true};
  QFS_CO_ASSIGN_OR_RETURN(metadata.extended_attributes,
                          co_await source_.read_extended_attributes(source));
  if (!status) {
    QFS_CO_ASSIGN_OR_RETURN(status, co_await target_.get_status(source.path));
  }
  if (co_await target_.has_metadata(source.path, status->attributes, metadata)) co_return {};
  co_return co_await target_.update_metadata(source.path, std::move(metadata));
}

// Concurrent copies compete for the space that their old versions have not freed yet.
Task<Result<void>> TargetComparison::copy_file(Entry entry) {
  if (!lacks_space_) {
    const auto permit = co_await copy_permits_.acquire();
    const Result<void> result = co_await try_copy_file(entry);
    if (!is_space_error(result)) co_return result;
    lacks_space_ = true;
  }
  const auto all_permits = co_await copy_permits_.acquire(kCopyPermitCount);
  co_return co_await try_copy_file(std::move(entry));
}

Task<Result<void>> TargetComparison::try_copy_file(Entry entry) {
  const std::string& path = entry.source.path;
  QFS_CO_RETURN_IF_ERROR(co_await target_.make_directory_writable(get_target_directory_path(path)));
  std::string copy_path = path;
  if (entry.status) {
    QFS_CO_RETURN_IF_ERROR(
        add_path_to_error(path, co_await create_private_directory(target_, kMirrorStagingPath)));
    copy_path =
        fmt::format("{}/{:016x}.copy", kMirrorStagingPath, pass_.client.get_runtime().get_random());
  }
  QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry destination,
                          co_await target_.locate_entry(copy_path));
  // correct_linked_file() adds the other links.
  entry.source.attributes.link_count = 1;
  Result<void> result = co_await copy_.copy_entry(entry.source, destination);
  if (!ignore_error(ErrorCode::kNotSupported, result)) {
    // The next run replaces a partial copy that remains.
    std::ignore = co_await target_.remove_tree(copy_path);
  } else if (entry.status) {
    if (entry.status->attributes.is_directory())
      QFS_CO_RETURN_IF_ERROR(co_await remove_entry(path));
    QFS_CO_RETURN_IF_ERROR(co_await target_.rename_entry(copy_path, path));
  }
  co_return entry.status ? add_path_to_error(path, std::move(result)) : result;
}

Task<Result<void>> TargetComparison::remove_entry(std::string path) {
  QFS_CO_RETURN_IF_ERROR(co_await target_.make_directory_writable(get_target_directory_path(path)));
  co_return co_await target_.remove_tree(path);
}

}  // namespace quorumfs
