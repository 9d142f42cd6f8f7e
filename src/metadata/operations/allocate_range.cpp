#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_allocation_targets(const proto::MutationRequest& request) {
  return {.changed_file = find_mutated_handle(request)};
}

Result<void> validate_allocation(const proto::MutationRequest& request) {
  if (request.allocate_range().length() == 0) return make_argument_error("length is 0");
  return validate_file_range(request.allocate_range().offset(), request.allocate_range().length());
}

Result<void> authorize_allocation(const Mutation&, const InodeUpdate& file) {
  return check_regular_file(file.get_record());
}

Result<proto::MutationResponse> apply_allocation(const Mutation& mutation, InodeUpdate& file) {
  const proto::AllocateRange& request = mutation.request.allocate_range();
  const Range range{request.offset(), request.offset() + request.length()};
  const uint64_t size = file.change_attributes(mutation.time_ns).size();
  if (request.clears_range()) file.clear_range(range, mutation.time_ns);
  if (!request.keeps_size() && range.end > size) file.resize_file(range.end, mutation.time_ns);
  if (request.clears_set_id_bits())
    file.clear_set_id_bits(mutation.time_ns, request.clears_set_group_id_bit());
  file.notify_watchers(mutation.request);
  return make_attributes_response(file);
}

}  // namespace

const Operation kAllocateRangeOperation{.list_targets = list_allocation_targets,
                                        .validate_request = validate_allocation,
                                        .authorize_change = authorize_allocation,
                                        .apply_change = apply_allocation};

}  // namespace quorumfs
