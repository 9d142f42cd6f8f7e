#include "fuse/pages/page_truncation.h"

#include "client/transient_error.h"

namespace quorumfs {

Task<Result<FileAttributes>> run_truncation(MountContext& context, MountNode& node, uint64_t size,
                                            Task<Result<FileAttributes>> truncation) {
  truncation = context.open_file_updater.run_local_change(node.handle, std::move(truncation));
  const Range rest{get_page_begin(size), size};
  if (rest.get_length() == 0) co_return co_await truncation;
  PageAccessQueue::Access change(node.mapping.accesses, PageAccessQueue::Kind::kLocalChange, rest);
  co_await change.wait_for_predecessors();
  if (!node.mapping.shared_pages.has_only_checksum(size)) {
    const SharedPages::CopyPin pin(node.mapping.shared_pages, rest);
    QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes, co_await truncation);
    node.mapping.shared_pages.record_truncation(size);
    co_return attributes;
  }
  const Result<Buffer> page =
      co_await context.client.read_file(node.handle, rest.begin, getpagesize());
  if (!page && is_transient_error(page.error())) co_return Failure(page.error());
  Result<FileAttributes> attributes = co_await truncation;
  if (attributes && page && node.mapping.shared_pages.is_unchanged(rest, page->get_view())) {
    node.mapping.shared_pages.record_contents(rest.begin, rest.get_length(),
                                              page->get_view().substr(0, rest.get_length()));
    node.mapping.shared_pages.record_truncation(size);
  }
  co_return attributes;
}

}  // namespace quorumfs
