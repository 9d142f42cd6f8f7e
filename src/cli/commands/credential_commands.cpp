#include <unistd.h>

#include <filesystem>

#include "admin/credential_administration.h"
#include "cli/cluster_command.h"
#include "cli/credential_report.h"
#include "client/volumes/volumes.h"
#include "rpc/secure_network.h"

namespace quorumfs {
namespace {

constexpr Duration kClientTimeout = 5s;

class CredentialCommand : public ClusterCommand {
  Access get_required_access() const final { return Access::kNode; }
};

std::string normalize_volume_path(const std::string& path) {
  std::string normalized = (std::filesystem::path("/") / path).lexically_normal();
  if (normalized.size() > 1 && normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

class CredentialCreateCommand final : public CredentialCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("name", name_, "Name of the credential")->required();
    app.add_option("key-file", key_path_, "New file that receives the key")->required();
    app.add_option("--volume", volume_paths_,
                   "Allow only this volume; repeatable. The first is the client's root")
        ->allow_extra_args(false);
    app.add_flag("--read-only", is_read_only_, "Allow no changes");
    app.add_flag("--root-squash", squashes_root_,
                 "Allow no changes by root, changes of owners, set-id files or devices");
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_ASSIGN_OR_RETURN(const ClusterKey node_key, read_key_file(cluster.config.key_file));
    proto::Credential record;
    record.set_name(name_);
    record.set_is_read_only(is_read_only_);
    record.set_squashes_root(squashes_root_);
    if (!volume_paths_.empty()) QFS_CO_RETURN_IF_ERROR(co_await add_volumes(cluster, record));
    // An unusable path must fail before the credential exists.
    QFS_CO_RETURN_IF_ERROR(write_key_file(key_path_, {}));
    unlink(key_path_.c_str());
    QFS_CO_ASSIGN_OR_RETURN(const CredentialId credential_id,
                            co_await create_credential(cluster, record));
    co_return write_key_file(key_path_, derive_client_key(node_key, credential_id));
  }

  Task<Result<void>> add_volumes(ClusterConnection& cluster, proto::Credential& record) {
    ClientOptions options = cluster.config.options;
    options.use_read_leases = false;
    Client client(cluster.loop, cluster.network, cluster.config.seeds, options);
    QFS_CO_RETURN_IF_ERROR(co_await client.connect(cluster.get_deadline(kClientTimeout)));
    for (const std::string& path : volume_paths_) {
      QFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await resolve_volume(client, path));
      proto::CredentialVolume& volume = *record.add_volumes();
      volume.set_volume_id(volume_id);
      volume.set_path(normalize_volume_path(path));
    }
    co_return {};
  }

  std::string name_;
  std::string key_path_;
  std::vector<std::string> volume_paths_;
  bool is_read_only_ = false;
  bool squashes_root_ = false;
};

class CredentialListCommand final : public CredentialCommand {
  void add_command_options(CLI::App& app) override { add_json_flag(app, is_json_); }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    QFS_CO_RETURN_IF_ERROR(co_await fetch_current_credentials(cluster));
    print_credentials(*cluster.view.get_map(), is_json_);
    co_return {};
  }

  bool is_json_ = false;
};

class CredentialRevokeCommand final : public CredentialCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("name", name_, "Name of the credential")->required();
    app.add_option("--timeout", timeout_seconds_, "Seconds to wait until all nodes refuse it")
        ->check(CLI::Range(0.0, 86400.0))
        ->capture_default_str();
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    return revoke_credential(cluster, name_, from_seconds(timeout_seconds_));
  }

  std::string name_;
  double timeout_seconds_ = 30;
};

const CommandRegistration<CredentialCreateCommand> kCreateRegistration{
    "credential create", "Create a client key that can be restricted and revoked"};
const CommandRegistration<CredentialListCommand> kListRegistration{
    "credential list", "List the credentials, their volumes and their rights"};
const CommandRegistration<CredentialRevokeCommand> kRevokeRegistration{
    "credential revoke", "Make all nodes refuse a credential"};

}  // namespace
}  // namespace quorumfs
