#include "metadata/queries/partition_queries.h"

#include <algorithm>

#include "metadata/access/inode_acls.h"
#include "metadata/operations/request_validation.h"
#include "metadata/state/command_codec.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// A page of extents may end with the time slice only once it is this long.
constexpr int kMinExtentPageLength = 256;

Result<InodeId> find_parent_id(const PartitionTables& tables, InodeId directory_id,
                               bool is_for_removal = false) {
  QFS_RETURN_IF_ERROR(validate_partition(directory_id, tables.partition_id));
  proto::InodeRecord buffer;
  const proto::InodeRecord* directory = tables.inodes.find_inode(directory_id, buffer);
  // A client would take the absent names and the partial listing for those of the published tree.
  if (!is_for_removal &&
      (directory != nullptr
           ? directory->attributes().is_removing()
           : tables.store.get(keys::FixedKey(keys::kUnpublishedDirectoryTag, directory_id))
                 .has_value())) {
    return make_error(ErrorCode::kFileGone, "directory_id={} was unpublished", directory_id);
  }
  QFS_RETURN_IF_ERROR(check_directory(directory, directory_id));
  return directory->attributes().parent_id();
}

void add_local_attributes(const PartitionTables& tables, proto::DirectoryEntry& entry) {
  if (get_inode_partition(entry.inode_id()) != tables.partition_id) return;
  // The client then requests the attributes, and that request waits for the lease's migration.
  if (tables.write_leases.find_lease(entry.inode_id()) != nullptr) return;
  proto::InodeRecord buffer;
  if (const proto::InodeRecord* inode = tables.inodes.find_inode(entry.inode_id(), buffer)) {
    *entry.mutable_attributes() = export_attributes(*inode);
  }
}

// Adds the present extents of what was rewritten in the query's preceding pages, unless they exceed
// `extent_budget`, from which it subtracts those that it has visited.
void add_extent_update(const ExtentMap& extent_map, const proto::InodeRecord& inode,
                       const proto::ExtentQuery& query, int& extent_budget,
                       proto::ExtentPage& page) {
  const uint64_t rewrite_version = inode.attributes().rewrite_version();
  if (!query.has_known_rewrite_version() || query.known_rewrite_version() == rewrite_version ||
      query.known_offset() > query.offset())
    return;
  const std::optional<RangeSet> rewritten_ranges =
      extent_map.get_rewrite_history().find_rewritten_ranges(
          query.inode_id(), query.known_rewrite_version(), rewrite_version);
  if (!rewritten_ranges) return;
  const RangeSet ranges =
      rewritten_ranges->get_intersection({query.known_offset(), query.offset()});
  proto::ExtentUpdate update;
  *update.mutable_ranges() = ranges.to_proto();
  for (const Range range : ranges) {
    extent_map.scan_range(inode, range, [&](const FileExtent& extent) {
      extent.copy_to_proto(*update.add_extents());
      return --extent_budget >= 0;
    });
    if (extent_budget < 0) return;
  }
  *page.mutable_update() = std::move(update);
}

Result<void> read_extent_page(const PartitionTables& tables, const proto::ExtentQuery& query,
                              int extent_limit, int& update_extent_budget,
                              const TimeSlice& time_slice, proto::ExtentPage& page) {
  QFS_RETURN_IF_ERROR(validate_partition(query.inode_id(), tables.partition_id));
  proto::InodeRecord buffer;
  QFS_ASSIGN_OR_RETURN(const proto::InodeRecord* const inode,
                       find_readable_inode(tables, {query.inode_id(), query.generation()}, buffer));
  QFS_RETURN_IF_ERROR(check_regular_file(*inode));
  *page.mutable_attributes() = export_attributes(*inode);
  page.mutable_attributes()->set_inode_id(query.inode_id());
  page.set_end_offset(query.offset() + std::min(query.length(), UINT64_MAX - query.offset()));
  page.set_is_unchanged(query.known_version() == inode->attributes().version());
  if (page.is_unchanged()) return {};
  add_extent_update(tables.extent_map, *inode, query, update_extent_budget, page);
  tables.extent_map.scan_range(
      *inode, {query.offset(), page.end_offset()}, [&](const FileExtent& extent) {
        if (page.extents_size() == extent_limit ||
            (page.extents_size() >= kMinExtentPageLength && time_slice.has_ended())) {
          page.set_end_offset(extent.file_offset);
          return false;
        }
        extent.copy_to_proto(*page.add_extents());
        return true;
      });
  return {};
}

}  // namespace

Result<const proto::InodeRecord*> find_readable_inode(const PartitionTables& tables,
                                                      FileHandle handle,
                                                      proto::InodeRecord& buffer) {
  const InodeId inode_id = tables.retained_files.find_inode_id(handle).value_or(handle.inode_id);
  const proto::InodeRecord* inode = tables.inodes.find_inode(inode_id, buffer);
  QFS_RETURN_IF_ERROR(check_readable(inode, handle.inode_id, handle.generation));
  return inode;
}

Result<proto::GetExtendedAttributesResponse> get_extended_attributes(
    const PartitionTables& tables, const proto::GetExtendedAttributesRequest& request) {
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = tables.inodes.find_inode(request.inode_id(), buffer);
  QFS_RETURN_IF_ERROR(check_readable(inode, request.inode_id(), request.generation()));
  proto::GetExtendedAttributesResponse response;
  for (auto& [name, value] : list_acl_attributes(inode->attributes())) {
    if (request.name().empty()) response.add_names(name);
    if (request.name() != name) continue;
    response.set_value(std::move(value));
    return response;
  }
  if (request.name().empty()) {
    for (std::string& name : list_extended_attribute_names(tables.store, *inode))
      response.add_names(std::move(name));
    return response;
  }
  std::optional<std::string> value;
  if (inode->extended_attribute_count() > 0) {
    value = tables.store.get(keys::make_extended_attribute_key(request.inode_id(), request.name()));
  }
  if (!value) return make_no_attribute_error(request.inode_id(), request.name());
  response.set_value(std::move(*value));
  return response;
}

Result<proto::LookupResponse> look_up_entry(const PartitionTables& tables,
                                            const proto::LookupRequest& request) {
  QFS_RETURN_IF_ERROR(validate_name(request.name()));
  proto::LookupResponse response;
  proto::DirectoryEntry& entry = *response.mutable_entry();
  if (!tables.store.get_record(keys::make_entry_key(request.directory_id(), request.name()),
                               entry)) {
    QFS_RETURN_IF_ERROR(find_parent_id(tables, request.directory_id()));
    return make_entry_error(ErrorCode::kNotFound, request.directory_id(), request.name(),
                            "does not exist");
  }
  entry.set_name(request.name());
  add_local_attributes(tables, entry);
  return response;
}

Result<proto::GetAttributesResponse> get_attributes(const PartitionTables& tables,
                                                    const proto::GetAttributesRequest& request) {
  QFS_RETURN_IF_ERROR(validate_list_length("inode_ids", request.inode_ids_size(), kMaxPageLength));
  proto::GetAttributesResponse response;
  response.set_generation_floor(tables.header.generation_floor());
  proto::InodeRecord buffer;
  for (const InodeId inode_id : request.inode_ids()) {
    QFS_RETURN_IF_ERROR(validate_partition(inode_id, tables.partition_id));
    const auto inode = find_readable_inode(tables, {inode_id, request.generation()}, buffer);
    proto::InodeAttributes& attributes = *response.add_attributes();
    if (!inode) continue;
    if (request.checks_quotas())
      QFS_RETURN_IF_ERROR(tables.quotas.check_write((*inode)->attributes()));
    attributes = export_attributes(**inode);
    attributes.set_inode_id(inode_id);
  }
  return response;
}

Result<proto::ReadDirectoryResponse> read_directory(const PartitionTables& tables,
                                                    const proto::ReadDirectoryRequest& request,
                                                    TimeSlice& time_slice) {
  proto::ReadDirectoryResponse response;
  QFS_ASSIGN_OR_RETURN(const InodeId parent_id,
                       find_parent_id(tables, request.directory_id(), request.is_for_removal()));
  response.set_parent_id(parent_id);
  const int page_length = get_page_length(request.limit(), kMaxPageLength);
  std::string start_key = keys::make_entry_key(request.directory_id(), request.start_after_name());
  if (!request.includes_start_name()) start_key += '\0';
  time_slice.scan(tables.store, start_key,
                  get_prefix_end(keys::make_entry_key(request.directory_id())),
                  [&](std::string_view key, std::string_view value) {
                    response.set_has_more(response.entries_size() == page_length);
                    if (response.has_more()) return false;
                    proto::DirectoryEntry& entry = *response.add_entries();
                    QFS_CHECK(entry.ParseFromArray(value.data(), value.size()));
                    entry.set_name(std::string(keys::get_key_name(key)));
                    if (request.includes_attributes()) add_local_attributes(tables, entry);
                    return true;
                  });
  if (time_slice.was_interrupted()) response.set_has_more(true);
  return response;
}

Result<proto::ReadExtentsResponse> read_extents(const PartitionTables& tables,
                                                const proto::ReadExtentsRequest& request,
                                                const TimeSlice& time_slice) {
  QFS_RETURN_IF_ERROR(validate_list_length("queries", request.queries_size(), kMaxPageLength));
  proto::ReadExtentsResponse response;
  int remaining_extent_count = 2 * kMaxExtentPageLength;
  int update_extent_budget = RewriteHistory::kMaxRewriteCount;
  for (const proto::ExtentQuery& query : request.queries()) {
    const int extent_limit =
        std::clamp(remaining_extent_count, 1, get_page_length(query.limit(), kMaxExtentPageLength));
    proto::ExtentPage& page = *response.add_pages();
    if (const Result<void> read =
            read_extent_page(tables, query, extent_limit, update_extent_budget, time_slice, page);
        !read) {
      *page.mutable_error() = make_error_record(read.error());
    }
    remaining_extent_count -= page.extents_size();
  }
  return response;
}

}  // namespace quorumfs
