#include "cli/files/file_command.h"
#include "cli/volume_report.h"
#include "client/volumes/volumes.h"

namespace quorumfs {
namespace {

void print_json_report(const std::vector<VolumeDescription>& volumes) {
  Json report = {{"volumes", Json::array()}};
  for (const auto& [path, record] : volumes) {
    Json volume = describe_volume(path, record);
    volume["parent_volume_id"] =
        record.volume_id() == kRootVolumeId ? Json() : Json(record.parent_volume_id());
    volume["user_limits"] = Json::array();
    for (const proto::UserLimits& user : record.user_limits()) {
      volume["user_limits"].push_back(add_limits({{"uid", user.uid()}}, user.limits()));
    }
    report["volumes"].push_back(std::move(volume));
  }
  print_json(report);
}

void print_text_report(const std::vector<VolumeDescription>& volumes) {
  std::vector<std::vector<std::string>> rows{
      {"VOLUME", "ID", "STATE", "USER", "BYTE LIMIT", "INODE LIMIT"}};
  for (const VolumeDescription& volume : volumes) {
    const auto add_row = [&](const std::string& user, const proto::QuotaLimits& limits) {
      rows.push_back({volume.path.empty() ? "unknown" : escape_name(volume.path),
                      std::to_string(volume.record.volume_id()),
                      volume.record.is_converting() ? "converting" : "ready", user,
                      limits.has_byte_count() ? format_byte_count(limits.byte_count()) : "none",
                      limits.has_inode_count() ? std::to_string(limits.inode_count()) : "none"});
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
    co_return (co_await list_volumes(client))
        .map(is_json_ ? &print_json_report : &print_text_report);
  }

  bool is_json_ = false;
};

const CommandRegistration<VolumeListCommand> kRegistration{"volume list",
                                                           "List the volumes and their limits"};

}  // namespace
}  // namespace quorumfs
