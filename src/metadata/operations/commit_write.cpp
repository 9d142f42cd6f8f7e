#include "common/end_of_file_offset.h"
#include "common/stripe_geometry.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/operations/request_validation.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_write_targets(const proto::MutationRequest& request) {
  return {.changed_file = find_mutated_handle(request), .adds_records = true};
}

Result<void> validate_write(const proto::MutationRequest& request) {
  const proto::CommitWrite& write = request.commit_write();
  QFS_RETURN_IF_ERROR(validate_list_length("extents", write.extents_size(), kMaxCommitExtentCount));
  for (const proto::Extent& extent : write.extents()) QFS_RETURN_IF_ERROR(validate_extent(extent));
  const uint64_t length = get_total_length(write.extents());
  if (length == 0 || length > kMaxWriteLength) {
    return make_argument_error("a write has {} bytes, expected 1 to {}", length, kMaxWriteLength);
  }
  if (write.generation() == 0) return make_argument_error("a write needs a generation");
  return validate_sorted_extents("expected_extents", write.expected_extents(),
                                 kMaxExtentPageLength);
}

uint64_t get_write_offset(const proto::CommitWrite& write, const InodeUpdate& file) {
  return write.is_append() ? file.get_attributes().size() : write.offset();
}

Result<void> check_expected_extents(const proto::CommitWrite& write, Range range,
                                    const InodeUpdate& file) {
  auto expected = write.expected_extents().begin();
  bool is_equal = true;
  file.get_tables().extent_map.scan_range(file.get_record(), range, [&](const FileExtent& actual) {
    is_equal =
        expected != write.expected_extents().end() && actual == FileExtent::from_proto(*expected);
    if (is_equal) ++expected;
    return is_equal;
  });
  if (is_equal && expected == write.expected_extents().end() &&
      range.end <= file.get_attributes().size()) {
    return {};
  }
  return make_error(ErrorCode::kWouldBlock, "the bytes [{}, {}) of inode_id={} have other extents",
                    range.begin, range.end, write.inode_id());
}

Result<void> authorize_write(const Mutation& mutation, const InodeUpdate& file) {
  const proto::CommitWrite& write = mutation.request.commit_write();
  QFS_RETURN_IF_ERROR(check_regular_file(file.get_record()));
  QFS_RETURN_IF_ERROR(file.get_tables().quotas.check_write(file.get_attributes()));
  QFS_RETURN_IF_ERROR(check_segments_open(file.get_tables(), write.extents()));
  const uint64_t offset = get_write_offset(write, file);
  if (write.is_append() && write.offset() >= kEndOfFileOffsetFlag &&
      write.offset() - kEndOfFileOffsetFlag != offset) {
    return make_error(
        ErrorCode::kNotSupported,
        "the write at offset={} may be an append or an overwrite, and the file has size={}",
        write.offset() - kEndOfFileOffsetFlag, offset);
  }
  const uint64_t length = get_total_length(write.extents());
  QFS_RETURN_IF_ERROR(validate_file_range(offset, length));
  if (!write.is_conditional()) return {};
  return check_expected_extents(write, {offset, offset + length}, file);
}

Result<proto::MutationResponse> apply_write(const Mutation& mutation, InodeUpdate& file) {
  const proto::CommitWrite& write = mutation.request.commit_write();
  const uint64_t offset = get_write_offset(write, file);
  file.write_extents(offset, write.extents(), mutation.time_ns);
  if (write.clears_set_id_bits())
    file.clear_set_id_bits(mutation.time_ns, write.clears_set_group_id_bit());
  file.notify_watchers(mutation.request);

  proto::MutationResponse response;
  response.set_offset(offset);
  response.set_size(file.get_attributes().size());
  response.set_version(file.get_attributes().version());
  response.set_rewrite_version(file.get_attributes().rewrite_version());
  return response;
}

}  // namespace

const Operation kCommitWriteOperation{.list_targets = list_write_targets,
                                      .validate_request = validate_write,
                                      .authorize_change = authorize_write,
                                      .apply_change = apply_write};

}  // namespace quorumfs
