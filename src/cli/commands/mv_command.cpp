#include "cli/files/file_command.h"
#include "cli/files/symlink_checks.h"
#include "client/path_resolution.h"

namespace quorumfs {
namespace {

class MoveCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("SOURCE", source_path_, "File or directory in the cluster")->required();
    app.add_option("DESTINATION", destination_path_,
                   "New path, or an existing directory to move into")
        ->required();
    app.add_flag("-n,--no-clobber", must_not_replace_, "Fail if the destination exists");
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const std::string new_path,
                            co_await resolve_destination(client, source_path_, destination_path_));
    if (!must_not_replace_)
      QFS_CO_RETURN_IF_ERROR(co_await check_distinct_files(client, source_path_, new_path));
    co_return co_await rename_path(
        client, source_path_, new_path,
        must_not_replace_ ? RenameMode::kNoReplace : RenameMode::kReplace);
  }

  std::string source_path_;
  std::string destination_path_;
  bool must_not_replace_ = false;
};

const CommandRegistration<MoveCommand> kRegistration{"mv", "Rename a file or directory atomically"};

}  // namespace
}  // namespace quorumfs
