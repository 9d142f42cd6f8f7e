#include "library/open_file.h"

namespace quorumfs::api::detail {

Task<Result<FileAttributes>> OpenFile::open_result(Client& client,
                                                   Task<Result<FileAttributes>> lookup,
                                                   bool is_creation) {
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes, co_await lookup);
  claim_ = client.claim_file(attributes.handle);
  is_write_once_ = attributes.needs_writer_registration();
  is_writer_ = is_write_once_ && is_creation;
  co_return attributes;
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
