// Client's operations that read the namespace.
#include <set>

#include "client/attribute_conversion.h"
#include "client/client_components.h"

namespace quorumfs {
namespace {

// Bounds the repetitions of a lookup whose entry keeps changing before its inode is read.
constexpr int kMaxLookupAttemptCount = 100;

Result<FileAttributes> parse_attributes(const proto::GetAttributesResponse& response,
                                        InodeId inode_id) {
  if (response.attributes().empty() || response.attributes(0).inode_id() == 0) {
    return make_error(ErrorCode::kFileGone, "inode {} was deleted or recreated", inode_id);
  }
  return to_file_attributes(response.attributes(0));
}

Task<Result<FileAttributes>> fetch_attributes(MetadataCache& cache, FileHandle handle,
                                              EventIndex start_index, Deadline deadline) {
  std::optional<FileAttributes> cached = co_await cache.find_attributes(handle, start_index);
  if (cached) co_return std::move(*cached);
  proto::GetAttributesRequest request;
  request.add_inode_ids(handle.inode_id);
  request.set_generation(handle.generation);
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                          co_await cache.send_query(get_inode_partition(handle.inode_id),
                                                    kGetAttributes, std::move(request), deadline));
  co_return parse_attributes(response, handle.inode_id);
}

Task<Result<FileAttributes>> fetch_entry(MetadataCache& cache, InodeId directory_id,
                                         const std::string& name, EventIndex start_index,
                                         Deadline deadline) {
  std::set<InodeId> absent_inode_ids;
  for (int attempt = 0; attempt < kMaxLookupAttemptCount; ++attempt) {
    std::optional<InodeId> inode_id = co_await cache.find_entry(directory_id, name, start_index);
    if (!inode_id) {
      proto::LookupRequest request;
      request.set_directory_id(directory_id);
      request.set_name(name);
      QFS_CO_ASSIGN_OR_RETURN(const proto::LookupResponse response,
                              co_await cache.send_query(get_inode_partition(directory_id), kLookup,
                                                        std::move(request), deadline));
      if (response.entry().has_attributes())
        co_return to_file_attributes(response.entry().attributes());
      inode_id = response.entry().inode_id();
    }
    Result<FileAttributes> attributes =
        co_await fetch_attributes(cache, {*inode_id, 0}, start_index, deadline);
    if (attributes ? attributes->link_count > 0 : !has_error(attributes, ErrorCode::kFileGone))
      co_return attributes;
    absent_inode_ids.insert(*inode_id);
  }
  if (absent_inode_ids.size() == 1) {
    co_return make_error(ErrorCode::kCorruption,
                         "an entry of directory {} names inode {}, which does not exist; run "
                         "`quorumfs fsck`",
                         directory_id, *absent_inode_ids.begin());
  }
  co_return make_error(ErrorCode::kUnavailable, "an entry of directory {} changed in {} lookups",
                       directory_id, kMaxLookupAttemptCount);
}

Task<Result<FileAttributes>> fetch_published_entry(PublishedTreeCache& cache, InodeId directory_id,
                                                   const std::string& name) {
  QFS_CO_ASSIGN_OR_RETURN(PublishedEntry entry, co_await cache.look_up_entry(directory_id, name));
  if (entry.attributes) co_return std::move(*entry.attributes);
  co_return make_error(ErrorCode::kNotFound, "the published directory_id={} has no such entry",
                       directory_id);
}

}  // namespace

uint64_t Client::start_path_resolution() { return components_->cache.start_operation(); }

Task<Result<FileAttributes>> Client::look_up_entry(InodeId directory_id, std::string name,
                                                   std::optional<uint64_t> start_index) {
  Components& client = *components_;
  if (!start_index) start_index = client.cache.start_operation();
  Result<FileAttributes> attributes;
  if (client.published_trees.has_directory(directory_id)) {
    attributes = co_await fetch_published_entry(client.published_trees, directory_id, name);
    // The removal of a tree keeps the directories above a volume, but refuses their listings.
    if (has_error(attributes, ErrorCode::kFileGone)) {
      Result<FileAttributes> remaining = co_await fetch_entry(
          client.cache, directory_id, name, *start_index, client.get_operation_deadline());
      if (remaining && remaining->is_directory()) {
        attributes = std::move(remaining);
        client.cache.pin_entry(directory_id, name, *attributes, *start_index);
      }
    }
  } else {
    attributes = co_await fetch_entry(client.cache, directory_id, name, *start_index,
                                      client.get_operation_deadline());
    if (attributes) client.cache.pin_entry(directory_id, name, *attributes, *start_index);
  }
  if (attributes) {
    client.published_trees.add_directory(*attributes);
    client.final_extents.add_file(*attributes);
    client.reader.get_sequence_prefetcher().record_entry(directory_id, name, *attributes);
  }
  co_return attributes;
}

Task<Result<FileAttributes>> Client::get_attributes(FileHandle handle) {
  Components& client = *components_;
  if (auto published = client.published_trees.find_attributes(handle))
    co_return std::move(*published);
  const EventIndex start_index = client.cache.start_operation();
  Result<FileAttributes> attributes =
      co_await fetch_attributes(client.cache, handle, start_index, client.get_operation_deadline());
  if (attributes) client.cache.pin_attributes(*attributes, start_index);
  co_return attributes;
}

Task<Result<DirectoryPage>> Client::read_directory(InodeId directory_id, std::string start_after,
                                                   bool include_attributes) {
  if (components_->published_trees.has_directory(directory_id)) {
    co_return co_await components_->published_trees.read_directory(directory_id, start_after);
  }
  proto::ReadDirectoryRequest request;
  request.set_directory_id(directory_id);
  request.set_start_after_name(std::move(start_after));
  request.set_includes_attributes(include_attributes);
  QFS_CO_ASSIGN_OR_RETURN(proto::ReadDirectoryResponse response,
                          co_await components_->session.send_query(
                              get_inode_partition(directory_id), kReadDirectory, std::move(request),
                              components_->get_operation_deadline()));
  co_return to_directory_page(std::move(response));
}

Task<Result<std::string>> Client::read_symlink(InodeId inode_id) {
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes, co_await get_attributes({inode_id, 0}));
  if (!attributes.is_symlink()) {
    co_return make_error(ErrorCode::kInvalidArgument, "inode {} is not a symlink", inode_id);
  }
  co_return std::move(attributes.symlink_target);
}

Task<Result<std::string>> Client::get_extended_attribute(FileHandle handle, std::string name) {
  if (name.empty()) co_return make_error(ErrorCode::kInvalidArgument, "empty attribute name");
  QFS_CO_ASSIGN_OR_RETURN(proto::GetExtendedAttributesResponse response,
                          co_await components_->query_extended_attributes(handle, name));
  co_return std::move(*response.mutable_value());
}

Task<Result<std::vector<std::string>>> Client::list_extended_attributes(FileHandle handle) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetExtendedAttributesResponse response,
                          co_await components_->query_extended_attributes(handle, ""));
  co_return std::vector(response.names().begin(), response.names().end());
}

Task<Result<proto::GetExtendedAttributesResponse>> Client::Components::query_extended_attributes(
    FileHandle handle, const std::string& name) {
  proto::GetExtendedAttributesRequest request;
  request.set_inode_id(handle.inode_id);
  request.set_generation(handle.generation);
  request.set_name(name);
  return session.send_query(get_inode_partition(handle.inode_id), kGetExtendedAttributes,
                            std::move(request), get_operation_deadline());
}

}  // namespace quorumfs
