#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/tree/tree_publication.h"

namespace quorumfs {
namespace {

class UnpublishCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_,
                   "The top of a published tree, or .unpublishing-INODE after an interruption")
        ->required();
    options_.add_progress_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(co_await unpublish_tree(client, operation, path_));
  }

  std::string path_;
  TreeOptions options_;
};

const CommandRegistration<UnpublishCommand> kRegistration{"unpublish", "Delete a published tree"};

}  // namespace
}  // namespace quorumfs
