#include <unistd.h>

#include <algorithm>

#include "common/end_of_file_offset.h"
#include "common/stripe_geometry.h"
#include "library/open_file.h"
#include "quorumfs/file_system.h"

namespace quorumfs::api {
namespace {

static_assert(kMaxTransferBytes == kMaxWriteLength);

uint64_t write_data(detail::OpenFile& file, FileHandle handle, uint64_t offset,
                    std::string_view data) {
  if (data.size() > kMaxTransferBytes) {
    detail::throw_error(
        {ErrorCode::kFileTooLarge, fmt::format("a write of {} bytes exceeds the limit of {} bytes",
                                               data.size(), kMaxTransferBytes)});
  }
  // Late shards refer to the data after the write has returned, so it is copied.
  const Buffer buffer = Buffer::copy_from(data);
  const WriteOptions options{.set_id_bits = geteuid() == 0 ? SetIdBits::kKeep : SetIdBits::kClear};
  return file
      .run_change(
          [&](Client& client) { return client.write_file(handle, offset, buffer, options); })
      .offset;
}

Buffer read_data(const detail::OpenFile& file, FileHandle handle, uint64_t offset, size_t length) {
  length = std::min(length, kMaxTransferBytes);
  return file.get_session().run_operation([&](Client& client) -> Task<Result<Buffer>> {
    if (!file.get_snapshot_inode()) co_return co_await client.read_file(handle, offset, length);
    co_return co_await SnapshotReader(client).read_file(*file.get_snapshot_inode(), offset, length);
  });
}

}  // namespace

File::File(std::shared_ptr<detail::OpenFile> open_file, uint64_t inode, uint64_t generation)
    : open_file_(std::move(open_file)), inode_(inode), generation_(generation) {}

void File::write(uint64_t offset, std::string_view data) const {
  if (offset >= kEndOfFileOffsetFlag) {
    detail::throw_error({ErrorCode::kFileTooLarge, fmt::format("offset {} is too large", offset)});
  }
  write_data(*open_file_, {inode_, generation_}, offset, data);
}

uint64_t File::append(std::string_view data) const {
  if (!data.empty()) return write_data(*open_file_, {inode_, generation_}, kAppendOffset, data);
  const FileStatus status = get_status();
  if (status.link_count > 0) return status.size;
  detail::throw_error(
      {ErrorCode::kFileGone, fmt::format("inode_id={} was deleted or recreated", inode_)});
}

size_t File::read(uint64_t offset, char* destination, size_t length) const {
  return read_data(*open_file_, {inode_, generation_}, offset, length)
      .get_view()
      .copy(destination, length);
}

std::string File::read(uint64_t offset, size_t length) const {
  return std::string(read_data(*open_file_, {inode_, generation_}, offset, length).get_view());
}

void File::truncate(uint64_t size) const {
  const AttributeChanges changes{.size = size, .clears_set_id_bits = geteuid() != 0};
  open_file_->run_change(
      [&](Client& client) { return client.set_attributes({inode_, generation_}, changes); });
}

FileStatus File::get_status() const {
  return detail::make_file_status(
      open_file_->get_session().run_operation([&](Client& client) -> Task<Result<FileAttributes>> {
        const std::optional<SnapshotInode>& inode = open_file_->get_snapshot_inode();
        if (inode) co_return co_await SnapshotReader(client).get_attributes(*inode);
        co_return co_await client.get_attributes({inode_, generation_});
      }));
}

void File::register_writer() const { open_file_->register_writer(); }

void File::close() const { open_file_->close_writer(); }

}  // namespace quorumfs::api
