#include <fmt/chrono.h>

#include "admin/backup/backup.h"
#include "admin/backup/backup_file.h"
#include "admin/backup/backup_segments.h"
#include "admin/backup/restore_space.h"
#include "cli/cluster_command.h"

namespace quorumfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

class AdminRestoreCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("FILE", path_, "A file of `admin backup`")->required();
    app.add_flag("--yes", is_confirmed_, "Restore. Without it, the file is only verified");
    app.add_flag("--allow-expired", allows_expired_,
                 "Accept a backup whose file data may have been reclaimed");
    app.add_flag("--allow-incomplete", allows_incomplete_, "Accept a backup that lacks records");
    app.add_flag("--allow-low-space", allows_low_space_,
                 "Accept members whose disks may be too small for the backup");
  }

  Access get_required_access() const override { return Access::kNode; }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    std::vector<uint64_t> byte_counts;
    QFS_CO_ASSIGN_OR_RETURN(const proto::BackupHeader header,
                            verify_backup_file(path_, allows_incomplete_, &byte_counts));
    const std::time_t creation_time = header.creation_time_ns() / kNanosecondsPerSecond;
    const std::string time_text = fmt::format("{:%F %T} UTC", fmt::gmtime(creation_time));
    QFS_CO_RETURN_IF_ERROR(
        check_backup_usable(cluster.loop, cluster.view, header, allows_expired_));
    SegmentIdsByOwner required_segments;
    if (!allows_expired_ &&
        may_lack_segments(cluster.view.get_map()->backup_retention(), header.backup_id())) {
      QFS_CO_ASSIGN_OR_RETURN(required_segments, list_backup_segments(path_));
      QFS_CO_RETURN_IF_ERROR(co_await check_backup_segments_exist(cluster, required_segments));
    }
    if (!allows_low_space_)
      QFS_CO_RETURN_IF_ERROR(co_await check_restore_space(cluster, std::move(byte_counts)));
    if (!is_confirmed_) {
      co_return make_error(
          ErrorCode::kNotPermitted,
          "{} is intact. Restoring it discards every change since {}; confirm with "
          "--yes",
          path_, time_text);
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await restore_backup(cluster, path_, allows_expired_, std::move(required_segments)));
    fmt::print(
        "Restored the state of {}. Remount every client, then run `backfill wait` and `fsck`.\n",
        time_text);
    co_return {};
  }

  std::string path_;
  bool is_confirmed_ = false;
  bool allows_expired_ = false;
  bool allows_incomplete_ = false;
  bool allows_low_space_ = false;
};

const CommandRegistration<AdminRestoreCommand> kRegistration{
    "admin restore", "Return the whole namespace to the state of a backup"};

}  // namespace
}  // namespace quorumfs
