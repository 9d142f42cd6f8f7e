#include "cli/files/cluster_source.h"

#include "cli/files/file_command.h"
#include "maintenance/file_extents.h"

namespace quorumfs {
namespace {

// The last chunk and the end of the file come from one read, so a file of one chunk without holes
// is copied from one version.
class ClusterSourceFile final : public SourceFile {
 public:
  ClusterSourceFile(Client& client, GroupClient& group_client, SourceEntry file)
      : client_(client), group_client_(group_client), file_(std::move(file)) {}

  Task<Result<DataRangePage>> list_data_ranges(uint64_t offset) override {
    const FileAttributes& attributes = file_.attributes;
    const bool has_holes = attributes.allocated_bytes < attributes.size;
    const Range range{offset,
                      attributes.size - (has_holes ? 0 : attributes.size % kCopyChunkBytes)};
    if (range.get_length() == 0 || !has_holes) {
      co_return DataRangePage{RangeSet(range), range.end};
    }
    const auto page = co_await read_extent_page(group_client_, attributes.handle, range);
    if (page && page->attributes().size() < attributes.size) co_return make_truncation_error();
    co_return add_path_to_error(file_.path, page.map(get_data_ranges));
  }

  Task<Result<Buffer>> read_range(Range range) override {
    Result<Buffer> chunk =
        co_await client_.read_file(file_.attributes.handle, range.begin, range.get_length());
    if (chunk && chunk->size() < range.get_length()) co_return make_truncation_error();
    co_return add_path_to_error(file_.path, std::move(chunk));
  }

  Task<Result<Buffer>> read_tail(Range range) override {
    Result<Buffer> chunk =
        co_await client_.read_file(file_.attributes.handle, range.begin, range.get_length());
    if (chunk && range.begin > 0 && range.begin + chunk->size() < file_.attributes.size) {
      co_return make_truncation_error();
    }
    co_return add_path_to_error(file_.path, std::move(chunk));
  }

 private:
  Failure make_truncation_error() const {
    return make_error(ErrorCode::kConflict, "{} was truncated during the copy", file_.path);
  }

  Client& client_;
  GroupClient& group_client_;
  const SourceEntry file_;
  const FileClaim claim_ = client_.claim_file(file_.attributes.handle);
};

}  // namespace

DataRangePage get_data_ranges(const proto::ExtentPage& page) {
  DataRangePage result{.end_offset = page.end_offset()};
  for (const proto::Extent& extent : page.extents()) {
    result.ranges.add({extent.file_offset(), extent.file_offset() + extent.length()});
  }
  return result;
}

EntryPageReader ClusterSource::open_directory(const SourceEntry& directory) {
  return make_page_reader(client_, directory.path,
                          DirectoryReader(directory.attributes.handle.inode_id));
}

Task<Result<FileAttributes>> ClusterSource::get_attributes(std::string path, DirectoryEntry entry) {
  co_return add_path_to_error(path, co_await client_.get_attributes({entry.inode_id, 0}));
}

Task<Result<ExtendedAttributes>> ClusterSource::read_extended_attributes(SourceEntry entry) {
  const FileHandle handle = entry.attributes.handle;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      add_path_to_error(entry.path, co_await client_.list_extended_attributes(handle)));
  ExtendedAttributes attributes;
  for (const std::string& name : names) {
    QFS_CO_ASSIGN_OR_RETURN(
        attributes[name],
        add_path_to_error(entry.path, co_await client_.get_extended_attribute(handle, name)));
  }
  co_return attributes;
}

Task<Result<std::unique_ptr<SourceFile>>> ClusterSource::open_file(SourceEntry file) {
  co_return std::make_unique<ClusterSourceFile>(client_, group_client_, std::move(file));
}

}  // namespace quorumfs
