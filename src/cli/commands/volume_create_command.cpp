#include "cli/files/file_command.h"
#include "cli/files/tree_operation.h"
#include "client/volumes/volume_conversion.h"
#include "client/volumes/volumes.h"

namespace quorumfs {
namespace {

class VolumeCreateCommand final : public FileCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "The root of the new volume")->required();
    app.add_flag("--existing", is_existing_, "Convert this directory, without moving data");
    options_.add_progress_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    if (!is_existing_) co_return co_await create_volume(client, path_, make_owned_inode(0777));
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(co_await convert_to_volume(client, operation, path_));
  }

  std::string path_;
  bool is_existing_ = false;
  TreeOptions options_;
};

const CommandRegistration<VolumeCreateCommand> kRegistration{
    "volume create", "Create an empty volume, or convert a directory"};

}  // namespace
}  // namespace quorumfs
