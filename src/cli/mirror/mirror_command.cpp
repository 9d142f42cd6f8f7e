#include "cli/files/tree_operation.h"
#include "cli/mirror/directory_target.h"
#include "cli/output.h"
#include "cli/snapshots/snapshot_command.h"
#include "client/mirror/mirror.h"
#include "client/mirror/volume_target.h"

namespace quorumfs {
namespace {

class MirrorCommand final : public SnapshotCommand {
  Access get_required_access() const override { return Access::kNode; }

  void add_snapshot_options(CLI::App& app) override {
    app.add_option("--name", mirror_.name, "Part of the names of the mirror's snapshots and holds")
        ->required();
    CLI::App* targets = app.add_option_group("Target")->require_option(1);
    targets->add_option("--to-directory", target_directory_,
                        "An existing directory of this machine");
    CLI::Option* config = targets->add_option("--to-config", target_config_path_,
                                              "The client configuration of the target's cluster");
    config->needs(app.add_option("--to-volume", target_volume_path_, "A volume of that cluster")
                      ->needs(config));
    CLI::Option* trust = app.add_flag("--trust-target", mirror_.trusts_target,
                                      "Compare only the entries that have changed in the source. "
                                      "Faster, but a change of the target goes unnoticed");
    app.add_flag("--copy-all", mirror_.copies_all,
                 "Copy every file again, also if the target's snapshot is deleted or damaged")
        ->excludes(trust);
    options_.add_progress_options(app);
    add_json_flag(app, is_json_);
  }

  Task<Result<void>> run_on_volume(Client& client, VolumeId volume_id) override {
    mirror_.volume_id = volume_id;
    mirror_.report_failure = print_entry_error;
    if (!options_.is_quiet) {
      mirror_.report_phase = [](const std::string& text) {
        fmt::print(stderr, "{}\n", escape_name(text));
      };
    }
    auto& loop = dynamic_cast<EventLoop&>(client.get_runtime());
    return target_directory_ ? mirror_to_directory(loop, client) : mirror_to_volume(loop, client);
  }

  Task<Result<void>> mirror_to_directory(EventLoop& loop, Client& client) {
    QFS_CO_ASSIGN_OR_RETURN(const auto target, open_directory_target(loop, *target_directory_));
    co_return co_await update_target(client, *target);
  }

  Task<Result<void>> mirror_to_volume(EventLoop& loop, Client& client) {
    co_return co_await run_with_new_client(
        loop, target_config_path_, Access::kNode, [&](Client& target_client) -> Task<Result<void>> {
          QFS_CO_ASSIGN_OR_RETURN(
              const VolumeId volume_id,
              add_path_to_error("--to-volume",
                                co_await resolve_volume(target_client, target_volume_path_)));
          const auto target = make_volume_target(target_client, volume_id);
          co_return co_await update_target(client, *target);
        });
  }

  Task<Result<void>> update_target(Client& client, MirrorTarget& target) {
    TreeOperation operation(client.get_runtime(), options_.file_concurrency, !options_.is_quiet);
    QFS_CO_ASSIGN_OR_RETURN(const std::string snapshot_name,
                            co_await update_mirror(client, target, operation, mirror_));
    if (is_json_) {
      print_json({{"snapshot", snapshot_name},
                  {"entry_count", operation.get_entry_count()},
                  {"copied_bytes", operation.get_byte_count()}});
    } else if (!options_.is_quiet) {
      fmt::print("Mirrored {}: {} entries, {} copied.\n", escape_name(snapshot_name),
                 operation.get_entry_count(), format_byte_count(operation.get_byte_count()));
    }
    co_return {};
  }

  MirrorOptions mirror_;
  std::optional<std::string> target_directory_;
  std::string target_config_path_;
  std::string target_volume_path_;
  TreeOptions options_;
  bool is_json_ = false;
};

const CommandRegistration<MirrorCommand> kRegistration{
    "mirror", "Update a second copy of a volume, in a directory or in another cluster"};

}  // namespace
}  // namespace quorumfs
