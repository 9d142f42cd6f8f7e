#include "maintenance/file_extents.h"

#include "common/stripe_geometry.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/command_codec.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

Range get_stripe_range(const proto::Extent& extent) {
  return {extent.fragment_offset(),
          extent.fragment_offset() + get_shard_length(extent.stripe_length())};
}

Task<Result<proto::ExtentPage>> read_extent_page(GroupClient& group_client, FileHandle handle,
                                                 Range file_range) {
  proto::ReadExtentsRequest request;
  proto::ExtentQuery& query = *request.add_queries();
  query.set_inode_id(handle.inode_id);
  query.set_generation(handle.generation);
  query.set_offset(file_range.begin);
  query.set_length(file_range.get_length());
  QFS_CO_ASSIGN_OR_RETURN(
      proto::ReadExtentsResponse response,
      co_await query_partition(group_client, get_inode_partition(handle.inode_id), kReadExtents,
                               std::move(request)));
  if (response.pages_size() != 1) {
    co_return make_error(ErrorCode::kProtocolError, "expected 1 extent page, received {}",
                         response.pages_size());
  }
  proto::ExtentPage& page = *response.mutable_pages(0);
  if (page.has_error()) {
    co_return Failure(parse_error_record(page.error()));
  }
  co_return std::move(page);
}

}  // namespace quorumfs
