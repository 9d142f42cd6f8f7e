#include "admin/backup/backup.h"
#include "cli/cluster_command.h"
#include "cli/output.h"
#include "controller/retention_planning.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr double kSecondsPerHour = 3600;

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
    app.add_flag("--release", is_releasing_,
                 "Take no backup, and stop keeping data for earlier ones")
        ->excludes(file, retention);
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    if (is_releasing_) {
      QFS_CO_RETURN_IF_ERROR(co_await change_cluster_map(cluster, kRetainData, {}));
      fmt::print("The data that only backups refer to will be reclaimed.\n");
      co_return {};
    }
    if (path_.empty()) co_return make_error(ErrorCode::kInvalidArgument, "give FILE or --release");
    const BackupOptions options{static_cast<uint64_t>(retention_hours_ * kSecondsPerHour),
                                allows_incomplete_};
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                            co_await create_backup(cluster, path_, options));
    fmt::print("Wrote {} to {}. It can be restored for {} hours.\n", format_byte_count(byte_count),
               path_, retention_hours_);
    co_return {};
  }

  std::string path_;
  double retention_hours_ = 24;
  bool allows_incomplete_ = false;
  bool is_releasing_ = false;
};

const CommandRegistration<AdminBackupCommand> kRegistration{
    "admin backup", "Write a consistent copy of all metadata to a file"};

}  // namespace
}  // namespace quorumfs
