#include "cli/files/attribute_format.h"
#include "cli/files/file_command.h"
#include "cli/output.h"
#include "client/snapshots/snapshot_directory.h"

namespace quorumfs {
namespace {

class StatCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "Path in the cluster; a final symlink is not followed")
        ->required();
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(
        const ReadableInode inode,
        co_await resolve_readable_path(client, path_, FinalSymlink::kDoNotFollow));
    const FileAttributes& attributes = inode.attributes;
    Json report = {{"path", path_}};
    report.update(describe_attributes(attributes));
    if (attributes.is_symlink()) report["target"] = attributes.symlink_target;
    if (is_json_) {
      print_json(report);
      co_return Result<void>{};
    }
    std::vector<std::vector<std::string>> rows;
    for (const auto& item : report.items()) {
      const Json& value = item.value();
      rows.push_back(
          {item.key(), value.is_string() ? escape_name(value.get<std::string>()) : value.dump()});
    }
    print_table(rows);
    co_return Result<void>{};
  }

  std::string path_;
  bool is_json_ = false;
};

const CommandRegistration<StatCommand> kRegistration{"stat", "Show the attributes of a path"};

}  // namespace
}  // namespace quorumfs
