#include "cli/files/file_command.h"
#include "cli/volume_report.h"
#include "client/snapshots/snapshots.h"
#include "client/volumes/volumes.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

using Schedules = std::map<VolumeId, proto::SnapshotSchedule>;

constexpr size_t kQueryConcurrency = 32;

void print_json_report(const std::vector<VolumeDescription>& volumes, const Schedules& schedules) {
  Json report = {{"volumes", Json::array()}};
  for (const auto& [path, record] : volumes) {
    Json volume = describe_volume(path, record);
    volume["parent_volume_id"] =
        record.volume_id() == kRootVolumeId ? Json() : Json(record.parent_volume_id());
    volume["hourly_count"] = schedules.at(record.volume_id()).hourly_count();
    volume["daily_count"] = schedules.at(record.volume_id()).daily_count();
    volume["user_limits"] = Json::array();
    for (const proto::UserLimits& user : record.user_limits()) {
      volume["user_limits"].push_back(add_limits({{"uid", user.uid()}}, user.limits()));
    }
    report["volumes"].push_back(std::move(volume));
  }
  print_json(report);
}

void print_text_report(const std::vector<VolumeDescription>& volumes, const Schedules& schedules) {
  std::vector<std::vector<std::string>> rows{
      {"VOLUME", "ID", "STATE", "USER", "BYTE LIMIT", "INODE LIMIT", "HOURLY", "DAILY"}};
  for (const VolumeDescription& volume : volumes) {
    const proto::SnapshotSchedule& schedule = schedules.at(volume.record.volume_id());
    const auto add_row = [&](const std::string& user, const proto::QuotaLimits& limits) {
      rows.push_back({volume.path.empty() ? "unknown" : escape_name(volume.path),
                      std::to_string(volume.record.volume_id()),
                      volume.record.is_converting() ? "converting" : "ready", user,
                      limits.has_byte_count() ? format_byte_count(limits.byte_count()) : "none",
                      limits.has_inode_count() ? std::to_string(limits.inode_count()) : "none",
                      std::to_string(schedule.hourly_count()),
                      std::to_string(schedule.daily_count())});
    };
    add_row("all", volume.record.limits());
    for (const proto::UserLimits& user : volume.record.user_limits()) {
      add_row(std::to_string(user.uid()), user.limits());
    }
  }
  print_table(rows);
}

class VolumeListCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override { add_json_flag(app, is_json_); }

  Task<Result<void>> run_with_client(EventLoop&, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const auto volumes, co_await list_volumes(client));
    Schedules schedules;
    const auto add_schedule = [&](size_t index) -> Task<Result<void>> {
      const VolumeId volume_id = volumes[index].record.volume_id();
      QFS_CO_ASSIGN_OR_RETURN(const auto list, co_await list_snapshots(client, volume_id));
      schedules[volume_id] = list.schedule();
      co_return {};
    };
    QFS_CO_RETURN_IF_ERROR(
        co_await run_until_error(volumes.size(), kQueryConcurrency, add_schedule));
    is_json_ ? print_json_report(volumes, schedules) : print_text_report(volumes, schedules);
    co_return {};
  }

  bool is_json_ = false;
};

const CommandRegistration<VolumeListCommand> kRegistration{
    "volume list", "List the volumes, their limits and their schedules"};

}  // namespace
}  // namespace quorumfs
