// For the commands that survey nodes. They would report each refusal as a node without an answer.
#pragma once

#include "cluster/cluster_view.h"

namespace quorumfs {

// Errors: kPermissionDenied if the client's credential is limited to volumes.
inline Result<void> check_cluster_wide_credential(const ClusterView& view) {
  const proto::Credential& credential = view.get_map()->credentials().own_record();
  if (credential.volumes().empty()) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this command needs a credential that is not limited to volumes");
}

}  // namespace quorumfs
