#include "test_partition.h"

#include "metadata/operations/operation.h"

namespace quorumfs {

std::optional<std::string_view> CountingStore::get_view(std::string_view key) const {
  ++operation_count;
  return contents.get_view(key);
}

void CountingStore::scan(std::string_view begin, std::string_view end,
                         const Visitor& visitor) const {
  ++operation_count;
  contents.scan(begin, end, [&](std::string_view key, std::string_view value) {
    ++operation_count;
    return visitor(key, value);
  });
}

void CountingStore::put(std::string_view key, std::string value) {
  ++operation_count;
  contents.put(key, std::move(value));
}

void CountingStore::insert(std::string_view key, std::string value) {
  EXPECT_FALSE(contents.get_view(key));
  put(key, std::move(value));
}

void CountingStore::erase(std::string_view key) {
  ++operation_count;
  contents.erase(key);
}

size_t CountingStore::count_keys(char tag) const {
  const MemoryGroupStore::Records& records = contents.get_records();
  return std::distance(records.lower_bound(keys::get_tag_begin(tag)),
                       records.lower_bound(keys::get_tag_end(tag)));
}

void TestPartition::restart() {
  partition_->flush_to_store();
  partition_ = std::make_unique<Partition>(partition_id_, store);
}

Result<proto::MutationResponse> TestPartition::apply_mutation(
    const proto::MutationRequest& request) {
  QFS_RETURN_IF_ERROR(validate_mutation(request, partition_id_, 4));
  proto::PartitionCommand command;
  command.set_inode_partition_id(inode_partition_id);
  *command.mutable_mutation() = request;
  return apply<proto::MutationResponse>(command);
}

Result<proto::MutationResponse> TestPartition::mutate(proto::MutationRequest request,
                                                      uint64_t client_id) {
  ++sequence_;
  return apply_mutation(add_session(std::move(request), client_id, sequence_, sequence_));
}

void TestPartition::delete_unclaimed_files() {
  for (const InodeId inode_id :
       get_tables().retained_files.list_unclaimed_files(UINT64_MAX, SIZE_MAX)) {
    proto::PartitionCommand command;
    command.mutable_delete_unclaimed_files()->add_inode_ids(inode_id);
    get_value(apply(command));
  }
}

void TestPartition::collect_garbage_batch() {
  proto::PartitionCommand command;
  command.mutable_collect_garbage();
  get_value(apply(command));
}

Result<proto::DirectoryEntry> TestPartition::look_up(InodeId directory_id,
                                                     const std::string& name) const {
  QFS_ASSIGN_OR_RETURN(const proto::LookupResponse response,
                       look_up_entry(get_tables(), make_lookup(directory_id, name)));
  return response.entry();
}

proto::InodeAttributes TestPartition::get_inode(InodeId inode_id) const {
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  return get_value(get_attributes(get_tables(), request)).attributes(0);
}

Result<proto::ExtentPage> TestPartition::read_page(const proto::ReadExtentsRequest& request) const {
  proto::ExtentPage page = get_value(read_extents(get_tables(), request)).pages(0);
  if (page.has_error()) return Failure(parse_error_record(page.error()));
  return page;
}

}  // namespace quorumfs
