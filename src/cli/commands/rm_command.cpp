#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/tree/tree_removal.h"

namespace quorumfs {
namespace {

class RemoveCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", paths_, "Files or directories in the cluster")->required();
    app.add_flag("-f,--force", ignore_missing_, "Succeed if a path does not exist");
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(
        co_await process_all_paths(paths_, [&](const std::string& path) -> Task<Result<void>> {
          const Result<void> result =
              co_await remove_path(client, operation, path, options_.is_recursive);
          co_return ignore_missing_&& has_error(result, ErrorCode::kNotFound) ? Result<void>{}
                                                                              : result;
        }));
  }

  std::vector<std::string> paths_;
  bool ignore_missing_ = false;
  TreeOptions options_;
};

const CommandRegistration<RemoveCommand> kRegistration{"rm", "Remove files or directory trees"};

}  // namespace
}  // namespace quorumfs
