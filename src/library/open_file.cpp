#include "library/open_file.h"

#include "client/immutable/update_open.h"
#include "protocol/writer_timing.h"

namespace quorumfs::api::detail {

Task<Result<FileAttributes>> OpenFile::open_created_file(Client& client,
                                                         Task<Result<FileAttributes>> creation) {
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes, co_await creation);
  if (attributes.is_frozen) co_return co_await start_update(client, std::move(attributes));
  // This client's own release can have overtaken the registration, and frozen a file with contents.
  if (attributes.needs_writer_registration() && attributes.size > 0) {
    PendingWriter writer(client);
    writer.replace_count(attributes.handle);
    if (co_await client.get_writer_registry().ensure_registration(attributes.handle) == false) {
      writer.replace_count(std::nullopt);
      co_return co_await start_update(client, std::move(attributes));
    }
    writer.take_count();
  }
  claim_file(client, attributes);
  claim_as_writer(client);
  is_writer_ = is_write_once_;
  co_return attributes;
}

Task<Result<FileAttributes>> OpenFile::open_path(Client& client, std::string path, bool is_update) {
  QFS_CO_ASSIGN_OR_RETURN(ReadableInode inode, co_await resolve_readable_path(client, path));
  snapshot_inode_ = inode.snapshot_inode;
  if (snapshot_inode_) co_return std::move(inode.attributes);
  if (is_update) co_return co_await start_update(client, std::move(inode.attributes));
  claim_file(client, inode.attributes);
  co_return std::move(inode.attributes);
}

Task<Result<FileAttributes>> OpenFile::start_update(Client& client, FileAttributes file) {
  PendingWriter writer(client);
  Result<FileAttributes> opened = co_await open_for_update(client, file, writer);
  // The open counts as made before the deletion.
  if (has_error(opened, ErrorCode::kFileGone)) opened = std::move(file);
  QFS_CO_RETURN_IF_ERROR(opened);
  claim_file(client, *opened);
  claim_as_writer(client);
  is_writer_ = writer.take_count();
  co_return opened;
}

void OpenFile::claim_file(Client& client, const FileAttributes& attributes) {
  claim_ = client.claim_file(attributes.handle);
  is_write_once_ = attributes.needs_writer_registration();
  has_final_contents_ = attributes.has_final_contents();
}

void OpenFile::claim_as_writer(Client& client) {
  if (!is_write_once_ && !has_final_contents_ && !writer_claim_)
    writer_claim_ = client.claim_file({claim_->inode_id, kWriterClaimGeneration});
}

void OpenFile::register_writer() {
  if (snapshot_inode_) return;
  session_->run_operation([this](Client& client) -> Task<Result<bool>> {
    claim_as_writer(client);
    if (!is_write_once_) co_return false;
    WriterRegistry& writers = client.get_writer_registry();
    if (!is_writer_.exchange(true)) writers.add_writer(*claim_);
    co_return co_await writers.ensure_registration(*claim_);
  });
}

void OpenFile::close_writer() try {
  if (!is_writer_) return;
  session_->run_operation([this](Client& client) -> Task<Result<void>> {
    WriterRegistry& writers = client.get_writer_registry();
    if (is_writer_.exchange(false)) writers.remove_writer(*claim_);
    co_await writers.wait_for_release(*claim_);
    co_return {};
  });
} catch (const std::exception&) {
  // The process has forked or is exiting, so the file stays unfrozen.
  return;
}

}  // namespace quorumfs::api::detail
