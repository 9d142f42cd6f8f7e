#include "cli/files/file_command.h"
#include "cli/output.h"
#include "client/volumes/volumes.h"

namespace quorumfs {
namespace {

class VolumeUsageCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("VOLUME", path_, "The path of the volume's root")->required();
    app.add_flag("--by-user", includes_users_, "Also show the usage of each owner");
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_with_client(EventLoop&, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const VolumeUsage usage,
                            co_await get_volume_usage(client, path_, includes_users_));
    is_json_ ? print_json_report(usage) : print_text_report(usage);
    co_return {};
  }

  void print_json_report(const VolumeUsage& usage) const {
    Json report = {{"path", path_},
                   {"volume_id", usage.volume_id},
                   {"used_bytes", usage.total.byte_count},
                   {"inode_count", usage.total.inode_count},
                   {"preserved_bytes", usage.preserved_bytes}};
    for (const auto& [uid, counters] : usage.by_uid) {
      report["users"].push_back({{"uid", uid},
                                 {"used_bytes", counters.byte_count},
                                 {"inode_count", counters.inode_count}});
    }
    print_json(report);
  }

  static void print_text_report(const VolumeUsage& usage) {
    std::vector<std::vector<std::string>> rows{{"USER", "USED", "INODES"}};
    const auto add_row = [&](const std::string& user, UsageCounters counters) {
      rows.push_back(
          {user, format_byte_count(counters.byte_count), std::to_string(counters.inode_count)});
    };
    add_row("all", usage.total);
    for (const auto& [uid, counters] : usage.by_uid) add_row(std::to_string(uid), counters);
    print_table(rows);
    if (usage.preserved_bytes > 0) {
      fmt::print("Snapshots preserve another {}.\n", format_byte_count(usage.preserved_bytes));
    }
  }

  std::string path_;
  bool includes_users_ = false;
  bool is_json_ = false;
};

const CommandRegistration<VolumeUsageCommand> kRegistration{
    "volume usage", "Show the bytes and inodes of a volume"};

}  // namespace
}  // namespace quorumfs
