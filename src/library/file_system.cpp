#include "quorumfs/file_system.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "client/path_resolution.h"
#include "client/snapshots/snapshot_directory.h"
#include "client/tree/tree_publication.h"
#include "client/tree/tree_removal.h"
#include "config/client_overrides.h"
#include "library/open_file.h"
#include "library/session.h"

namespace quorumfs::api {
namespace {

using detail::make_inode_template;
using detail::Session;

Result<ClientConfig> load_config(std::string path,
                                 const std::map<std::string, std::string>& overrides) {
  if (const char* variable = std::getenv("QUORUMFS_CONFIG"); path.empty() && variable != nullptr) {
    path = variable;
  }
  if (path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "config_path is empty and QUORUMFS_CONFIG is not set");
  }
  QFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(path));
  for (const auto& [key, value] : overrides) {
    QFS_RETURN_IF_ERROR(apply_client_overrides({fmt::format("{}={}", key, value)}, config.options));
  }
  return config;
}

CreateMode get_create_mode(IfExists if_exists) {
  switch (if_exists) {
    case IfExists::kOpen:
      return CreateMode::kOpenExisting;
    case IfExists::kTruncate:
      return CreateMode::kTruncate;
    case IfExists::kRecreate:
      return CreateMode::kRecreate;
    default:
      return CreateMode::kExclusive;
  }
}

// Runs `operation(client, entry)` for the last component of `path`, and names `path` in errors.
// `no_name_code` is as for resolve_parent().
template <typename Operation>
auto run_on_entry(Session& session, const std::string& path, ErrorCode no_name_code,
                  Operation operation) {
  using OperationTask = std::invoke_result_t<Operation, Client&, const EntryLocation&>;
  return session.run_operation([&](Client& client) -> OperationTask {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                            co_await resolve_parent(client, path, no_name_code));
    auto result = co_await operation(client, entry);
    if (!result) co_return make_error(result.error().code, "{}: {}", path, result.error().message);
    co_return result;
  });
}

// Creates a symlink or hard link with `create(client, entry)`.
template <typename Creator>
void create_link_entry(Session& session, const std::string& path, Creator create) {
  run_on_entry(
      session, path, ErrorCode::kAlreadyExists,
      [&](Client& client, const EntryLocation& entry) -> Task<Result<FileAttributes>> {
        if (!entry.requires_directory) co_return co_await create(client, entry);
        QFS_CO_RETURN_IF_ERROR(co_await client.look_up_entry(entry.directory_id, entry.name));
        co_return make_error(ErrorCode::kAlreadyExists, "the entry exists");
      });
}

FileAttributes get_attributes(Session& session, const std::string& path,
                              FinalSymlink final_symlink = FinalSymlink::kFollow) {
  return session.run_operation(
      [&](Client& client) { return resolve_path(client, path, final_symlink); });
}

ReadableInode find_readable_inode(Session& session, const std::string& path,
                                  FinalSymlink final_symlink = FinalSymlink::kFollow) {
  return session.run_operation(
      [&](Client& client) { return resolve_readable_path(client, path, final_symlink); });
}

// Calls `change_file`, which resolves a path, again if its file was replaced in the meantime.
void repeat_while_replaced(const std::function<void()>& change_file) {
  const auto deadline = std::chrono::steady_clock::now() + ClientOptions().operation_timeout;
  while (true) {
    try {
      return change_file();
    } catch (const FileGoneError&) {
      if (std::chrono::steady_clock::now() >= deadline) throw;
    }
  }
}

void change_attributes(Session& session, const std::string& path, const AttributeChanges& changes) {
  repeat_while_replaced([&] {
    const FileHandle handle = get_attributes(session, path).handle;
    session.run_operation([&](Client& client) { return client.set_attributes(handle, changes); });
  });
}

FileHandle get_regular_file_handle(const FileAttributes& attributes, const std::string& path) {
  if (attributes.is_regular_file()) return attributes.handle;
  detail::throw_error(
      {attributes.is_directory() ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
       fmt::format("{} is not a regular file", path)});
}

// A lookup takes no lock. A creation does if the existing file is in another partition.
Task<Result<FileAttributes>> open_or_create_file(Client& client, const EntryLocation& entry,
                                                 IfExists if_exists, uint32_t permissions) {
  if (if_exists == IfExists::kOpen) {
    client.prepare_for_writes();
    Result<FileAttributes> file = co_await client.look_up_entry(entry.directory_id, entry.name);
    if (file ? !file->is_directory() && !file->needs_writer_registration()
             : !has_error(file, ErrorCode::kNotFound))
      co_return file;
  }
  InodeTemplate inode = make_inode_template(permissions);
  inode.registers_writer = true;
  inode.clears_set_id_bits = inode.uid != 0;
  co_return co_await client.create_file(entry.directory_id, entry.name, get_create_mode(if_exists),
                                        inode);
}

}  // namespace

FileSystem::FileSystem(const std::string& config_path,
                       const std::map<std::string, std::string>& overrides)
    : session_(Session::connect(detail::get_value_or_throw(load_config(config_path, overrides)))) {}

File FileSystem::open_file(const std::string& path) const {
  return open_existing_file(path, /*is_update=*/false);
}

File FileSystem::open_file_for_update(const std::string& path) const {
  return open_existing_file(path, /*is_update=*/true);
}

File FileSystem::open_existing_file(const std::string& path, bool is_update) const {
  auto file = std::make_shared<detail::OpenFile>(session_);
  const FileAttributes attributes = session_->run_operation(
      [&](Client& client) { return file->open_path(client, path, is_update); });
  const FileHandle handle = get_regular_file_handle(attributes, path);
  return {std::move(file), handle.inode_id, handle.generation};
}

File FileSystem::create_file(const std::string& path, IfExists if_exists,
                             uint32_t permissions) const {
  std::string target_path = path;
  for (int symlink_count = 0; symlink_count <= kMaxSymlinkCount; ++symlink_count) {
    auto file = std::make_shared<detail::OpenFile>(session_);
    const auto create_entry = [&](Client& client,
                                  const EntryLocation& entry) -> Task<Result<FileAttributes>> {
      if (entry.requires_directory) {
        co_return make_error(ErrorCode::kIsDirectory, "a trailing slash requires a directory");
      }
      co_return co_await file->open_created_file(
          client, open_or_create_file(client, entry, if_exists, permissions));
    };
    const FileAttributes attributes = run_on_entry(
        *session_, target_path,
        if_exists == IfExists::kFail ? ErrorCode::kAlreadyExists : ErrorCode::kIsDirectory,
        create_entry);
    if (!attributes.is_symlink()) {
      const FileHandle handle = get_regular_file_handle(attributes, path);
      return {std::move(file), handle.inode_id, handle.generation};
    }
    target_path = std::filesystem::path(target_path).parent_path() / attributes.symlink_target;
  }
  detail::throw_error(
      {ErrorCode::kSymlinkLoop,
       fmt::format("{} leads through more than {} symlinks", path, kMaxSymlinkCount)});
}

void FileSystem::remove_file(const std::string& path) const {
  const auto remove_entry = [](Client& client, const EntryLocation& entry) -> Task<Result<void>> {
    if (!entry.requires_directory) {
      co_return co_await client.remove_file(entry.directory_id, entry.name);
    }
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await client.look_up_entry(entry.directory_id, entry.name));
    co_return attributes.is_directory()
        ? make_error(ErrorCode::kIsDirectory, "the entry is a directory")
        : make_error(ErrorCode::kNotDirectory, "a trailing slash requires a directory");
  };
  run_on_entry(*session_, path, ErrorCode::kIsDirectory, remove_entry);
}

void FileSystem::rename(const std::string& old_path, const std::string& new_path,
                        bool replace) const {
  session_->run_operation([&](Client& client) {
    return rename_path(client, old_path, new_path,
                       replace ? RenameMode::kReplace : RenameMode::kNoReplace);
  });
}

FileStatus FileSystem::get_status(const std::string& path, bool follow_symlink) const {
  const FinalSymlink final_symlink =
      follow_symlink ? FinalSymlink::kFollow : FinalSymlink::kDoNotFollow;
  return detail::make_file_status(find_readable_inode(*session_, path, final_symlink).attributes);
}

void FileSystem::set_permissions(const std::string& path, uint32_t permissions) const {
  change_attributes(*session_, path, {.mode = permissions & 07777});
}

void FileSystem::create_directory(const std::string& path, uint32_t permissions) const {
  run_on_entry(*session_, path, ErrorCode::kAlreadyExists,
               [&](Client& client, const EntryLocation& entry) {
                 return client.create_directory(entry.directory_id, entry.name,
                                                make_inode_template(permissions));
               });
}

void FileSystem::create_directories(const std::string& path, uint32_t permissions) const {
  session_->run_operation([&](Client& client) -> Task<Result<FileAttributes>> {
    Result<FileAttributes> directory =
        co_await quorumfs::create_directories(client, path, make_inode_template(permissions));
    if (directory || !is_unresolvable_path(directory.error())) co_return directory;
    const Result<EntryLocation> entry = co_await resolve_parent(client, path);
    if (!entry || !co_await client.look_up_entry(entry->directory_id, entry->name))
      co_return directory;
    co_return make_error(ErrorCode::kAlreadyExists, "{} exists and is not a directory", path);
  });
}

void FileSystem::remove_directory(const std::string& path) const {
  run_on_entry(*session_, path, ErrorCode::kInvalidArgument,
               [](Client& client, const EntryLocation& entry) {
                 return client.remove_directory(entry.directory_id, entry.name);
               });
}

void FileSystem::remove_tree(const std::string& path) const {
  session_->run_operation([&](Client& client) -> Task<Result<void>> {
    TreeWalk walk(client.get_runtime());
    co_return walk.get_result(co_await remove_path(client, walk, path, /*is_recursive=*/true));
  });
}

std::vector<DirectoryEntry> FileSystem::list_directory(const std::string& path) const {
  std::vector<DirectoryEntry> entries;
  visit_directory(path, [&entries](const DirectoryEntry& entry) { entries.push_back(entry); });
  return entries;
}

void FileSystem::visit_directory(const std::string& path,
                                 const std::function<void(const DirectoryEntry&)>& visitor) const {
  const ReadableInode directory = find_readable_inode(*session_, path);
  EntryPageReader read_page;
  while (true) {
    auto entries = session_->run_operation([&](Client& client) {
      if (!read_page)
        read_page =
            make_readable_page_reader(client, path, directory, /*include_attributes=*/false);
      return read_page();
    });
    if (entries.empty()) return;
    for (auto& entry : entries) {
      visitor({std::move(entry.name), entry.inode_id, entry.file_type});
    }
  }
}

void FileSystem::create_symlink(const std::string& target, const std::string& path) const {
  create_link_entry(*session_, path, [&](Client& client, const EntryLocation& entry) {
    return client.create_symlink(entry.directory_id, entry.name, target, make_inode_template(0777));
  });
}

std::string FileSystem::read_symlink(const std::string& path) const {
  const FileAttributes attributes =
      find_readable_inode(*session_, path, FinalSymlink::kDoNotFollow).attributes;
  if (attributes.is_symlink()) return attributes.symlink_target;
  detail::throw_error({ErrorCode::kInvalidArgument, fmt::format("{} is not a symlink", path)});
}

void FileSystem::create_hard_link(const std::string& existing_path,
                                  const std::string& new_path) const {
  repeat_while_replaced([&] {
    const InodeId inode_id =
        get_attributes(*session_, existing_path, FinalSymlink::kDoNotFollow).handle.inode_id;
    create_link_entry(*session_, new_path, [&](Client& client, const EntryLocation& entry) {
      return client.create_hard_link(inode_id, entry.directory_id, entry.name);
    });
  });
}

void FileSystem::set_write_once(const std::string& path, bool is_write_once) const {
  change_attributes(*session_, path, {.is_write_once = is_write_once});
}

bool FileSystem::is_frozen(const std::string& path) const {
  return get_attributes(*session_, path).is_frozen;
}

bool FileSystem::is_published(const std::string& path) const {
  return get_attributes(*session_, path).is_immutable;
}

void FileSystem::publish_tree(const std::string& path, bool allow_shared_links) const {
  const PublicationOptions options{.allows_shared_links = allow_shared_links};
  session_->run_operation([&](Client& client) -> Task<Result<PublicationReport>> {
    TreeWalk walk(client.get_runtime());
    co_return co_await quorumfs::publish_tree(client, walk, path, options);
  });
}

void FileSystem::unpublish_tree(const std::string& path) const {
  session_->run_operation([&](Client& client) -> Task<Result<void>> {
    TreeWalk walk(client.get_runtime());
    co_return co_await quorumfs::unpublish_tree(client, walk, path);
  });
}

}  // namespace quorumfs::api
