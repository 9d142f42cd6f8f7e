#include <filesystem>

#include "admin/backup/backup.h"
#include "admin/backup/backup_file.h"
#include "cli/cluster_command.h"
#include "cli/output.h"
#include "cluster/backup_retention.h"
#include "controller/retention_planning.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr double kSecondsPerHour = 3600;

// `id_or_path` is a backup id as in `status`, or the path of a backup file.
Result<uint64_t> resolve_backup(const proto::BackupRetention& retention,
                                const std::string& id_or_path) {
  for (const proto::RetainedBackup& backup : list_retained_backups(retention)) {
    if (format_id(backup.backup_id()) == id_or_path) return backup.backup_id();
  }
  const Result<BackupReader> reader = BackupReader::open(id_or_path);
  if (!reader) {
    return make_error(reader.error().code,
                      "no retained backup has the id \"{}\", and it is no backup file: {}",
                      id_or_path, reader.error().message);
  }
  const uint64_t backup_id = reader->get_header().backup_id();
  if (!is_backup_retained(retention, backup_id))
    return make_error(ErrorCode::kNotFound, "this cluster does not retain {}", id_or_path);
  if (backup_id != 0) return backup_id;
  return make_error(ErrorCode::kNotPermitted,
                    "{} shares its retention with all backups of releases before 0.5.0; the id {} "
                    "releases them together",
                    id_or_path, format_id(0));
}

class AdminBackupCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    CLI::Option* file = app.add_option("FILE", path_, "The new file, outside the cluster");
    CLI::Option* retention =
        app.add_option("--retain-hours", retention_hours_,
                       "How long the cluster keeps the file data that the backup refers to")
            ->check(CLI::Range(0.001, kMaxRetentionSeconds / kSecondsPerHour))
            ->capture_default_str();
    app.add_flag("--allow-incomplete", allows_incomplete_,
                 "Accept a partition whose replicas all lack records")
        ->needs(file);
    CLI::Option* base = app.add_option("--base", base_path_,
                                       "Store only the differences from this earlier backup, which "
                                       "must stay in the directory of FILE")
                            ->check(CLI::ExistingFile);
    CLI::Option* release =
        app.add_option("--release", released_backup_,
                       "Take no backup, and stop keeping data for this file or id in `status`")
            ->excludes(file, retention, base);
    app.add_flag("--release-all", releases_all_, "The same for all backups")
        ->excludes(file, retention, base, release);
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    if (releases_all_ || !released_backup_.empty()) co_return co_await release_backups(cluster);
    if (path_.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "give FILE, --release or --release-all");
    const BackupOptions options{static_cast<uint64_t>(retention_hours_ * kSecondsPerHour),
                                allows_incomplete_, std::filesystem::path(path_).filename(),
                                base_path_};
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                            co_await create_backup(cluster, path_, options));
    fmt::print("Wrote {} to {}. It can be restored for {} hours.\n", format_byte_count(byte_count),
               path_, retention_hours_);
    co_return {};
  }

  Task<Result<void>> release_backups(ClusterConnection& cluster) const {
    proto::RetainDataRequest request;
    if (!releases_all_) {
      // The cluster map may be older than the backup.
      QFS_CO_ASSIGN_OR_RETURN(const proto::DeletionConstraints constraints,
                              co_await query_partition(cluster.group_client, kControllerGroupId,
                                                       kGetDeletionConstraints));
      QFS_CO_ASSIGN_OR_RETURN(const uint64_t backup_id,
                              resolve_backup(constraints.backup_retention(), released_backup_));
      request.set_backup_id(backup_id);
    }
    QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kRetainData, request));
    fmt::print(
        "Released {}. Data that nothing else refers to will be reclaimed.\n",
        request.has_backup_id() ? "backup " + format_id(request.backup_id()) : "all backups");
    co_return {};
  }

  std::string path_;
  std::string base_path_;
  double retention_hours_ = 24;
  bool allows_incomplete_ = false;
  std::string released_backup_;
  bool releases_all_ = false;
};

const CommandRegistration<AdminBackupCommand> kRegistration{
    "admin backup", "Write a consistent copy of all metadata to a file"};

}  // namespace
}  // namespace quorumfs
