#include "client/mirror/mirror_pass.h"

#include "client/snapshots/snapshot_reader.h"
#include "client/transient_error.h"

namespace quorumfs {

// Lost file data gives kUnavailable too.
Task<Result<void>> MirrorPass::check_no_outage(Error error) const {
  QFS_CO_RETURN_IF_ERROR(co_await target.verify_lock());
  if (!is_transient_error(error) && error.code != ErrorCode::kFileGone) co_return {};
  const SnapshotInode root{{diff.snapshots.volume_id, diff.snapshots.new_id},
                           get_volume_root_id(diff.snapshots.volume_id)};
  QFS_CO_RETURN_IF_ERROR(co_await SnapshotReader(client).get_attributes(root));
  co_return {};
}

}  // namespace quorumfs
