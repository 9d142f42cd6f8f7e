#include "admin/backup/backup.h"
#include "cli/files/backup_source.h"
#include "cli/files/file_command.h"
#include "cli/files/mounted_inode.h"
#include "cli/files/tree_operation.h"
#include "client/copy/cluster_destination.h"
#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {
namespace {

class AdminRestorePathCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("FILE", backup_path_, "A file of `admin backup`")->required();
    app.add_option("PATH", source_path_, "A file or directory in the backup")->required();
    app.add_option("NEW_PATH", destination_path_, "Its copy in the cluster; must not exist")
        ->required();
    options_.add_progress_options(app);
    app.add_flag("--allow-expired", allows_expired_,
                 "Accept a backup whose file data may have been reclaimed");
    app.add_flag("--allow-incomplete", allows_incomplete_, "Accept a backup that lacks records");
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    const RollbackDetector rollbacks(client);
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes cluster_root, co_await resolve_path(client, "/"));
    const std::string stripped_source_path = strip_mount_point(source_path_, cluster_root);
    if (const bool has_parent = (co_await resolve_parent(client, destination_path_)).has_value();
        !has_parent) {
      destination_path_ = strip_mount_point(destination_path_, cluster_root);
    }
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                            co_await resolve_parent(client, destination_path_));
    if (co_await client.look_up_entry(entry.directory_id, entry.name)) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "{} exists; a restore never replaces an entry", destination_path_);
    }
    // Reading a large backup takes minutes, during which the client must follow the cluster map.
    BlockingPool pool(loop, 1);
    const auto open_backup = [&]() -> Result<std::shared_ptr<BackupNamespace>> {
      return BackupNamespace::open(backup_path_);
    };
    QFS_CO_ASSIGN_OR_RETURN(const auto backup, co_await pool.run_call(open_backup));
    QFS_CO_RETURN_IF_ERROR(check_backup_usable(loop, client.get_cluster_view(),
                                               backup->get_header(), allows_expired_));
    if (!allows_incomplete_) QFS_CO_RETURN_IF_ERROR(backup->get_completeness().check_complete());
    BackupSource source(*backup, client);
    if (!source.find_entry(source_path_)) source_path_ = stripped_source_path;
    QFS_CO_ASSIGN_OR_RETURN(const SourceEntry root, source.find_entry(source_path_));
    if (entry.requires_directory && !root.attributes.is_directory())
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", source_path_);

    QFS_CO_RETURN_IF_ERROR(check_temporary_entries_allowed(client));
    const DestinationEntry partial = make_partial_entry(loop, entry.directory_id);
    ClusterDestination destination(client, {.preserves_flags = true});
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    TreeCopy copy(source, destination, operation, /*preserves_metadata=*/true);
    Result<void> result = operation.finish(co_await copy.copy_entry(root, partial));
    if (result) result = co_await rollbacks.check_no_rollback();
    if (result) {
      result = co_await rename_temporary_entry(client, partial.name,
                                               {destination_path_, entry.directory_id, entry.name},
                                               RenameMode::kNoReplace);
    }
    if (result) result = co_await rollbacks.check_no_rollback();
    if (!result && co_await client.look_up_entry(entry.directory_id, partial.name)) {
      co_return make_error(result.error().code, "{}; what was restored is in {}",
                           result.error().message, partial.path);
    }
    co_return result;
  }

  DestinationEntry make_partial_entry(Runtime& runtime, InodeId directory_id) const {
    const std::string name = fmt::format("quorumfs-restore-{:016x}.partial", runtime.get_random());
    const size_t name_offset = destination_path_.rfind(get_base_name(destination_path_));
    return {destination_path_.substr(0, name_offset) + name, directory_id, name};
  }

  std::string backup_path_;
  std::string source_path_;
  std::string destination_path_;
  TreeOptions options_;
  bool allows_expired_ = false;
  bool allows_incomplete_ = false;
};

const CommandRegistration<AdminRestorePathCommand> kRegistration{
    "admin restore-path", "Copy one file or tree from a backup to a new path"};

}  // namespace
}  // namespace quorumfs
