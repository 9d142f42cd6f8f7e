#pragma once

#include "cli/files/file_command.h"
#include "client/snapshots/snapshots.h"
#include "client/volumes/volumes.h"

namespace quorumfs {

// A command whose first argument is a volume.
class SnapshotCommand : public FileCommand {
 protected:
  virtual void add_snapshot_options(CLI::App& app) = 0;
  virtual Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) = 0;

  void add_name_option(CLI::App& app) {
    app.add_option("NAME", name_, "The snapshot's name")->required();
  }
  const std::string& get_name() const { return name_; }

 private:
  void add_command_options(CLI::App& app) final {
    app.add_option("VOLUME", path_, "The path of the volume's root")->required();
    add_snapshot_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop&, Client& client) final {
    QFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await resolve_volume(client, path_));
    co_return co_await run_on_volume(client, volume_id);
  }

  std::string path_;
  std::string name_;
};

}  // namespace quorumfs
