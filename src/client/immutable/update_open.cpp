#include "client/immutable/update_open.h"

namespace quorumfs {
namespace {

// Bounds the repetitions while other clients freeze the file before this one has registered.
constexpr int kMaxAttemptCount = 100;

}  // namespace

bool can_update_frozen_files(Client& client) {
  return client.get_cluster_view().check_feature(kFrozenFileUpdateFeature) &&
         !client.get_credential().is_read_only();
}

Task<Result<FileAttributes>> open_for_update(Client& client, FileAttributes file,
                                             PendingWriter& writer) {
  const InodeId inode_id = file.handle.inode_id;
  writer.replace_count(std::nullopt);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (file.is_frozen && !file.is_immutable && can_update_frozen_files(client)) {
      QFS_CO_ASSIGN_OR_RETURN(file, co_await client.get_writer_registry().unfreeze_file(inode_id));
    }
    if (!file.needs_writer_registration()) co_return file;
    QFS_CO_ASSIGN_OR_RETURN(const bool is_registered, co_await writer.register_writer(file.handle));
    if (is_registered) co_return file;
    writer.replace_count(std::nullopt);
    QFS_CO_ASSIGN_OR_RETURN(file, co_await client.get_attributes({inode_id, 0}));
    if (file.link_count == 0)
      co_return make_error(ErrorCode::kFileGone, "inode_id={} was deleted", inode_id);
  }
  co_return make_error(ErrorCode::kOverloaded, "inode_id={} froze in each of {} attempts", inode_id,
                       kMaxAttemptCount);
}

}  // namespace quorumfs
