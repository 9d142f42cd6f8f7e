#include "admin/credential_administration.h"

#include <fmt/format.h>

#include "admin/map_distribution.h"
#include "cluster/credentials.h"
#include "protocol/controller_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kCreationDistributionTimeout = 3s;

Task<Result<proto::MapVersionResponse>> send_revocation(AdminContext& cluster,
                                                        CredentialId credential_id) {
  proto::RevokeCredentialRequest request;
  request.set_credential_id(credential_id);
  return change_cluster_map(cluster, kRevokeCredential, request);
}

std::optional<CredentialId> find_credential_id(const proto::ClusterMap& map,
                                               std::string_view name) {
  if (name == kDefaultCredentialName && !map.credentials().is_default_revoked())
    return kDefaultCredentialId;
  const proto::Credential* record = find_credential_by_name(map, name);
  return record != nullptr ? std::optional(record->credential_id()) : std::nullopt;
}

}  // namespace

// The revocation of an id that no credential has changes nothing.
Task<Result<void>> fetch_current_credentials(AdminContext& cluster) {
  QFS_CO_RETURN_IF_ERROR(co_await send_revocation(cluster, make_credential_id(0, 1)));
  co_return {};
}

Task<Result<CredentialId>> create_credential(AdminContext& cluster, proto::Credential record) {
  record.set_credential_id(make_credential_id(0, cluster.runtime.get_random()));
  QFS_CO_ASSIGN_OR_RETURN(const proto::MapVersionResponse response,
                          co_await change_cluster_map(cluster, kCreateCredential, record));
  co_await wait_for_map_distribution(cluster, response.map_version(), AwaitedNodes::kUp,
                                     cluster.get_deadline(kCreationDistributionTimeout));
  const auto credential_id = find_credential_id(*cluster.view.get_map(), record.name());
  if (credential_id && make_credential_id(0, *credential_id) == record.credential_id()) {
    co_return *credential_id;
  }
  co_return make_error(ErrorCode::kConflict, "another command has revoked the credential '{}'",
                       record.name());
}

Task<Result<void>> revoke_credential(AdminContext& cluster, std::string name, Duration timeout) {
  const Deadline deadline = cluster.get_deadline(timeout);
  QFS_CO_RETURN_IF_ERROR(co_await fetch_current_credentials(cluster));
  const auto credential_id = find_credential_id(*cluster.view.get_map(), name);
  if (credential_id) QFS_CO_RETURN_IF_ERROR(co_await send_revocation(cluster, *credential_id));
  // A repetition also waits, so that it shows whether the remaining nodes have the revocation.
  const std::vector<std::string> node_names = co_await wait_for_map_distribution(
      cluster, cluster.view.get_map()->credentials().modified_version(), AwaitedNodes::kAll,
      deadline);
  const std::string outcome =
      fmt::format("the credential '{}' {}", name, credential_id ? "is revoked" : "does not exist");
  if (!node_names.empty()) {
    co_return make_error(ErrorCode::kDeadlineExceeded,
                         "{}, but these nodes may accept revoked credentials until they reach the "
                         "controller: {}",
                         outcome, fmt::join(node_names, ", "));
  }
  if (!credential_id) co_return make_error(ErrorCode::kNotFound, "{}", outcome);
  co_return {};
}

}  // namespace quorumfs
