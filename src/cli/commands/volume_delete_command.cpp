#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/volumes/volumes.h"

namespace quorumfs {
namespace {

class VolumeDeleteCommand final : public FileCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_command_options(CLI::App& app) override {
    app.add_option("VOLUME", path_, "The path of the volume's root")->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    if (!options_.is_recursive) co_return co_await delete_volume(client, path_, nullptr);
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(co_await delete_volume(client, path_, &operation));
  }

  std::string path_;
  TreeOptions options_;
};

const CommandRegistration<VolumeDeleteCommand> kRegistration{"volume delete", "Delete a volume"};

}  // namespace
}  // namespace quorumfs
