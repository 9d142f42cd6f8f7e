#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "cli/output.h"
#include "client/tree/tree_publication.h"

namespace quorumfs {
namespace {

class PublishCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "A directory in the cluster")->required();
    CLI::Option* confirmation =
        app.add_flag("--yes", is_confirmed_, "Confirm that the tree can never be changed again");
    app.add_flag("--dry-run", publication_.is_dry_run, "Only check the tree")
        ->excludes(confirmation);
    app.add_flag("--allow-shared-links", publication_.allows_shared_links,
                 "Accept files with a hard link outside the tree, which becomes read-only too");
    options_.add_progress_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    if (!is_confirmed_ && !publication_.is_dry_run) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "publishing cannot be undone; add --yes, or check with --dry-run");
    }
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    QFS_CO_ASSIGN_OR_RETURN(const PublicationReport report,
                            co_await publish_tree(client, operation, path_, publication_));
    fmt::print("{} {} directories and {} files with {}.\n",
               publication_.is_dry_run ? "Would publish" : "Published", report.directory_count,
               report.file_count, format_byte_count(report.byte_count));
    co_return Result<void>{};
  }

  std::string path_;
  bool is_confirmed_ = false;
  PublicationOptions publication_;
  TreeOptions options_;
};

const CommandRegistration<PublishCommand> kRegistration{
    "publish", "Make a tree immutable, so that clients cache all of it"};

}  // namespace
}  // namespace quorumfs
