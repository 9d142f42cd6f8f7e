#include "cli/files/backup_source.h"

#include <absl/strings/str_split.h>

#include "cli/files/cluster_source.h"
#include "cli/files/file_command.h"
#include "client/attribute_conversion.h"
#include "cluster/credentials.h"
#include "metadata/queries/partition_queries.h"
#include "rpc/error_record.h"

namespace quorumfs {
namespace {

constexpr Duration kReadTimeout = 30s;

class BackupSourceFile final : public SourceFile {
 public:
  BackupSourceFile(BackupNamespace& backup, DataPath& data_path, SourceEntry file)
      : backup_(backup), data_path_(data_path), file_(std::move(file)) {}

  Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) override {
    co_return read_extent_page({offset, file_.attributes.size}).map(get_data_ranges);
  }

  Task<Result<Buffer>> read_range(Range range) override {
    std::vector<proto::Extent> extents;
    for (uint64_t offset = range.begin; offset < range.end;) {
      QFS_CO_ASSIGN_OR_RETURN(const proto::ExtentPage page, read_extent_page({offset, range.end}));
      extents.insert(extents.end(), page.extents().begin(), page.extents().end());
      offset = page.end_offset();
    }
    const Deadline deadline = Runtime::get_current().get_time() + kReadTimeout;
    co_return add_path_to_error(file_.path, co_await data_path_.read_data(
                                                std::move(extents), range.begin, range.get_length(),
                                                deadline, ReadMode::kUncached));
  }

 private:
  Result<proto::ExtentPage> read_extent_page(Range range) {
    proto::ReadExtentsRequest request;
    proto::ExtentQuery& query = *request.add_queries();
    query.set_inode_id(file_.attributes.handle.inode_id);
    query.set_offset(range.begin);
    query.set_length(range.get_length());
    const auto read = [&](const PartitionTables& tables) { return read_extents(tables, request); };
    QFS_ASSIGN_OR_RETURN(proto::ReadExtentsResponse response,
                         backup_.query_partition(query.inode_id(), read));
    if (response.pages(0).has_error())
      return Failure(parse_error_record(response.pages(0).error()));
    return std::move(*response.mutable_pages(0));
  }

  BackupNamespace& backup_;
  DataPath& data_path_;
  const SourceEntry file_;
};

Result<ExtendedAttributes> read_stored_attributes(const PartitionTables& tables, InodeId inode_id) {
  proto::GetExtendedAttributesRequest request;
  request.set_inode_id(inode_id);
  QFS_ASSIGN_OR_RETURN(const auto listing, get_extended_attributes(tables, request));
  ExtendedAttributes attributes;
  for (const std::string& name : listing.names()) {
    request.set_name(name);
    QFS_ASSIGN_OR_RETURN(const auto attribute, get_extended_attributes(tables, request));
    attributes[name] = attribute.value();
  }
  return attributes;
}

}  // namespace

BackupSource::BackupSource(BackupNamespace& backup, Client& client)
    : backup_(backup),
      client_(client),
      group_client_(client.get_rpc_client(), client.get_cluster_view()),
      segment_directory_(client.get_runtime(), group_client_, client.get_cluster_view()),
      data_path_(client.get_runtime(), client.get_rpc_client(), client.get_cluster_view(),
                 segment_directory_, {}) {}

Result<SourceEntry> BackupSource::find_entry(const std::string& path) {
  if (path.empty()) return make_error(ErrorCode::kNotFound, "the path is empty");
  InodeId inode_id = client_.get_root_inode_id();
  for (const auto name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    QFS_RETURN_IF_ERROR(add_path_to_error(path + " in the backup", read_inode(inode_id)));
    proto::LookupRequest request;
    request.set_directory_id(inode_id);
    request.set_name(std::string(name));
    const auto look_up = [&](const PartitionTables& tables) {
      return look_up_entry(tables, request);
    };
    QFS_ASSIGN_OR_RETURN(
        const proto::LookupResponse response,
        add_path_to_error(path + " in the backup", backup_.query_partition(inode_id, look_up)));
    inode_id = response.entry().inode_id();
  }
  QFS_ASSIGN_OR_RETURN(FileAttributes attributes, read_inode(inode_id));
  if (path.ends_with('/') && !attributes.is_directory())
    return make_error(ErrorCode::kNotDirectory, "{} in the backup is not a directory", path);
  return SourceEntry{path, std::move(attributes)};
}

Result<FileAttributes> BackupSource::read_inode(InodeId inode_id) {
  return backup_.query_partition(
      inode_id, [&](const PartitionTables& tables) -> Result<FileAttributes> {
        proto::InodeRecord buffer;
        const proto::InodeRecord* inode = tables.inodes.find_inode(inode_id, buffer);
        QFS_RETURN_IF_ERROR(check_readable(inode, inode_id, 0));
        QFS_RETURN_IF_ERROR(
            check_volume_in_scope(client_.get_credential(), inode->attributes().volume_id()));
        return to_file_attributes(export_attributes(*inode));
      });
}

Task<Result<std::vector<DirectoryEntry>>> BackupSource::read_entry_page(
    proto::ReadDirectoryRequest& request) {
  request.set_is_for_removal(true);
  const auto read = [&](const PartitionTables& tables) {
    TimeSlice unlimited;
    return read_directory(tables, request, unlimited);
  };
  QFS_CO_ASSIGN_OR_RETURN(const proto::ReadDirectoryResponse response,
                          backup_.query_partition(request.directory_id(), read));
  std::vector<DirectoryEntry> entries;
  for (const proto::DirectoryEntry& entry : response.entries()) {
    entries.push_back({entry.name(), entry.inode_id(), entry.file_type()});
  }
  if (!entries.empty()) request.set_start_after_name(entries.back().name);
  co_return entries;
}

EntryPageReader BackupSource::open_directory(const SourceEntry& directory) {
  proto::ReadDirectoryRequest request;
  request.set_directory_id(directory.attributes.handle.inode_id);
  return [this, request]() mutable { return read_entry_page(request); };
}

Task<Result<FileAttributes>> BackupSource::get_attributes(std::string path, DirectoryEntry entry) {
  co_return add_path_to_error(path, read_inode(entry.inode_id));
}

Task<Result<ExtendedAttributes>> BackupSource::read_extended_attributes(SourceEntry entry) {
  const InodeId inode_id = entry.attributes.handle.inode_id;
  co_return backup_.query_partition(inode_id, [&](const PartitionTables& tables) {
    return read_stored_attributes(tables, inode_id);
  });
}

Task<Result<std::unique_ptr<SourceFile>>> BackupSource::open_file(SourceEntry file) {
  co_return std::make_unique<BackupSourceFile>(backup_, data_path_, std::move(file));
}

}  // namespace quorumfs
