#include "metadata/sessions/file_change.h"

#include "metadata/state/extent_store.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// An abort returns the result of a mutation of any kind.
bool may_truncate_file(const proto::MutationRequest& request) {
  return request.set_attributes().has_size() || request.has_abort_mutation() ||
         request.create_inode().existing_file_action() == proto::EXISTING_FILE_TRUNCATE;
}

uint64_t get_end_offset(const proto::MutationRequest& request) {
  if (request.has_allocate_range()) {
    return request.allocate_range().offset() + request.allocate_range().length();
  }
  if (!request.has_commit_write() || request.commit_write().is_append()) return UINT64_MAX;
  return request.commit_write().offset() + get_total_length(request.commit_write().extents());
}

}  // namespace

FileChange::FileChange(const proto::MutationRequest& request)
    : client_id(request.session().client_id()),
      sequence(request.session().sequence()),
      may_change_file(request.has_commit_write() || request.has_allocate_range() ||
                      request.has_set_attributes() || may_truncate_file(request)),
      is_append(request.commit_write().is_append()),
      is_truncation(may_truncate_file(request)),
      inode_id(find_mutated_handle(request).value_or(FileHandle()).inode_id),
      end_offset(get_end_offset(request)) {}

void FileChange::set_result(const proto::MutationResponse& response) {
  if (inode_id == 0) inode_id = response.attributes().inode_id();
}

void FileChange::merge_change(const FileChange& other) {
  is_append |= other.is_append;
  begin_offset = std::min(begin_offset, other.begin_offset);
  end_offset = std::max(end_offset, other.end_offset);
}

}  // namespace quorumfs
