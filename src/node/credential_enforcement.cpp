#include "node/credential_enforcement.h"

#include "cluster/client_activity.h"
#include "cluster/credentials.h"
#include "cluster/methods.h"
#include "protocol/controller_methods.h"
#include "protocol/forwarding_methods.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/replication_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/session_methods.h"
#include "protocol/snapshot_diff_methods.h"
#include "protocol/snapshot_methods.h"
#include "protocol/storage_methods.h"
#include "protocol/volume_methods.h"

namespace quorumfs {
namespace {

// A method that names an inode or a volume also needs a check in src/metadata/access.
bool is_allowed_with_volume_scope(uint16_t method_id) {
  switch (method_id) {
    case kAbort.id:
    case kAcknowledgeChange.id:
    case kAcknowledgeReads.id:
    case kChangeSnapshots.id:
    case kCommit.id:
    case kCompareRoutes.id:
    case kCompareSnapshots.id:
    case kConfirmSessions.id:
    case kGetAttributes.id:
    case kGetClusterMap.id:
    case kGetClusterUsage.id:
    case kGetExtendedAttributes.id:
    case kGetLayouts.id:
    case kGetLeaderTime.id:
    case kGetNodeTime.id:
    case kGetReplicaStatuses.id:
    case kGetUsage.id:
    case kGetVolumeStatus.id:
    case kGetWriteAdmission.id:
    case kListSnapshots.id:
    case kLookup.id:
    case kMutate.id:
    case kOpenSegment.id:
    case kQuerySnapshot.id:
    case kReadDirectory.id:
    case kReadExtents.id:
    case kReadFragment.id:
    case kRenewLocks.id:
    case kRenewSessions.id:
    case kRepeatMutation.id:
    case kReportActivity.id:
    case kReportDamage.id:
    case kTestFileLock.id:
    case kUpdateClaims.id:
    case kUpdateSession.id:
    case kWaitForLeader.id:
    case kWriteShard.id:
      return true;
    default:
      return false;
  }
}

// Mutations are absent, because shared locks are mutations too.
bool needs_write_access(uint16_t method_id) {
  return method_id == kWriteShard.id || method_id == kOpenSegment.id ||
         method_id == kChangeSnapshots.id || method_id == kReplaceDownVoters.id ||
         method_id == kWaitForBackfill.id;
}

}  // namespace

Result<CredentialPointer> authorize_method(const ClusterView& view, CredentialId credential_id,
                                           uint16_t method_id) {
  QFS_ASSIGN_OR_RETURN(const proto::Credential* const credential,
                       find_valid_credential(*view.get_map(), credential_id));
  if (credential == nullptr) return nullptr;
  if (credential->is_read_only() && needs_write_access(method_id)) return make_read_only_error();
  if (method_id != 0 && !credential->volumes().empty() &&
      !is_allowed_with_volume_scope(method_id)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "method {} needs a credential that is not limited to volumes", method_id);
  }
  return CredentialPointer(view.get_map(), credential);
}

Task<void> disconnect_revoked_clients(ClusterView& view, RpcServer& rpc_server) {
  const auto get_list_version = [&] { return view.get_map()->credentials().modified_version(); };
  for (uint64_t list_version = 0;; list_version = get_list_version()) {
    co_await view.get_change_queue().wait_until([&] { return get_list_version() != list_version; });
    rpc_server.close_revoked_connections();
  }
}

}  // namespace quorumfs
