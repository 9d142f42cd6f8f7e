#include "cli/files/tree_operation.h"
#include "cli/snapshots/snapshot_command.h"
#include "client/snapshots/snapshot_restore.h"

namespace quorumfs {
namespace {

class RestoreCommand final : public SnapshotCommand {
  void add_snapshot_options(CLI::App& app) override {
    add_name_option(app);
    app.add_option("SOURCE", request_.source_path,
                   "A file or directory, relative to the volume's root")
        ->required();
    app.add_option("NEW_PATH", request_.destination_path, "Its copy in the cluster; must not exist")
        ->required();
    app.add_flag("--resume", request_.is_resumed,
                 "Continue in an existing NEW_PATH, and skip files of equal size and mtime");
    options_.add_progress_options(app);
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    TreeOperation operation(client.get_runtime(), options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(
        co_await restore_from_snapshot(client, operation, volume_id, get_name(), request_));
  }

  RestoreRequest request_;
  TreeOptions options_;
};

const CommandRegistration<RestoreCommand> kRegistration{
    "snapshot restore", "Copy a file or tree from a snapshot to a new path"};

}  // namespace
}  // namespace quorumfs
