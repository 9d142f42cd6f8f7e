#include "admin/backup/backup_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "admin/backup/backup_completeness.h"
#include "admin/backup/page_difference.h"
#include "common/checksum.h"
#include "common/ids.h"
#include "common/key_encoding.h"
#include "io/disk/local_disk.h"
#include "rpc/method.h"

namespace quorumfs {
namespace {

constexpr std::string_view kMagic = "QFSB";
constexpr uint32_t kFullFormatVersion = 2;
constexpr uint32_t kIncrementalFormatVersion = 3;
constexpr size_t kPrefixLength = 8;

Result<void> sync_parent_directory(const std::string& path) {
  return sync_directory_path(std::filesystem::path(path).parent_path() / ".");
}

Failure make_exists_error(const std::string& path) {
  return make_error(ErrorCode::kAlreadyExists, "{} exists; a backup never replaces a file", path);
}

// NFS lacks RENAME_NOREPLACE, and some other file systems lack hard links.
int rename_exclusively(const char* old_path, const char* new_path) {
  if (renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, RENAME_NOREPLACE) == 0) return 0;
  if (errno != EINVAL || link(old_path, new_path) != 0) return -1;
  unlink(old_path);
  return 0;
}

}  // namespace

Result<std::unique_ptr<BackupWriter>> BackupWriter::create(const std::string& path,
                                                           uint64_t cluster_id, uint64_t backup_id,
                                                           bool is_incremental) {
  if (access(path.c_str(), F_OK) == 0) return make_exists_error(path);
  std::string temporary_path = path + ".partial-XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, "create " + path);
  auto writer = std::make_unique<BackupWriter>();
  writer->path_ = path;
  writer->partial_file_.path = temporary_path;
  writer->file_.reset(fdopen(descriptor, "w"));
  QFS_ASSIGN_OR_RETURN(writer->partial_file_, register_partial_file(descriptor, temporary_path,
                                                                    path, cluster_id, backup_id));
  // After a power loss, only this name lets the next backup end the retention.
  QFS_RETURN_IF_ERROR(sync_parent_directory(path));
  const uint32_t version = is_incremental ? kIncrementalFormatVersion : kFullFormatVersion;
  QFS_RETURN_IF_ERROR(writer->write_bytes(encode_key(kMagic, version)));
  return writer;
}

BackupWriter::~BackupWriter() {
  file_.reset();
  const char* path = partial_file_.path.c_str();
  std::ignore = may_be_retained_ ? truncate(path, 0) : unlink(path);
}

Result<void> BackupWriter::write_bytes(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
    return make_system_error(errno, "write " + path_);
  }
  byte_count_ += bytes.size();
  return {};
}

Result<void> BackupWriter::write_record(const google::protobuf::MessageLite& record) {
  const std::string bytes = record.SerializeAsString();
  return write_bytes(encode_key(static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes), bytes));
}

Result<uint64_t> BackupWriter::finish() {
  if (std::fflush(file_.get()) != 0 || fsync(fileno(file_.get())) != 0 ||
      rename_exclusively(partial_file_.path.c_str(), path_.c_str()) != 0) {
    return errno == EEXIST ? make_exists_error(path_) : make_system_error(errno, "write " + path_);
  }
  if (const Result<void> synced = sync_parent_directory(path_); !synced) {
    // The caller ends the retention, so the file must not look like a backup.
    std::rename(path_.c_str(), partial_file_.path.c_str());
    return Failure(synced.error());
  }
  may_be_retained_ = false;
  return byte_count_;
}

Result<BackupReader> BackupReader::open(const std::string& path) {
  BackupReader reader;
  reader.path_ = path;
  reader.file_.reset(std::fopen(path.c_str(), "re"));
  if (!reader.file_) return make_system_error(errno, "open " + path);
  QFS_ASSIGN_OR_RETURN(const std::string prefix, reader.read_bytes(kPrefixLength));
  if (!prefix.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruption, "{} is not a quorumfs backup", path);
  }
  if (const auto version = decode_key_integer<uint32_t>(prefix, kMagic.size());
      version == 0 || version > kIncrementalFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this release reads versions 1 to {}", path,
                      version, kIncrementalFormatVersion);
  }
  QFS_RETURN_IF_ERROR(reader.read_record(reader.header_));
  const uint32_t partition_count = reader.header_.partition_count();
  if (partition_count == 0 || partition_count > kMaxPartitionCount) {
    return make_error(ErrorCode::kCorruption, "{} has partition_count={}", path, partition_count);
  }
  reader.next_page_indexes_.assign(partition_count, 0);
  return reader;
}

Result<std::optional<proto::BackupPage>> BackupReader::read_page() {
  if (complete_partition_count_ == next_page_indexes_.size()) return std::nullopt;
  proto::BackupPage page;
  QFS_RETURN_IF_ERROR(read_record(page));
  const PartitionId id = page.partition_id();
  if (id >= next_page_indexes_.size() || next_page_indexes_[id] != page.page_index()) {
    return make_error(ErrorCode::kCorruption, "{} has page {} of partition {} out of order", path_,
                      page.page_index(), id);
  }
  next_page_indexes_[id] = page.page_index() + 1;
  if (page.is_last()) {
    next_page_indexes_[id].reset();
    ++complete_partition_count_;
  }
  QFS_RETURN_IF_ERROR(add_base_records(page));
  return page;
}

Result<proto::BackupPage> BackupReader::read_page_at(uint64_t offset) {
  if (fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) != 0) {
    return make_system_error(errno, "seek " + path_);
  }
  proto::BackupPage page;
  QFS_RETURN_IF_ERROR(read_record(page));
  QFS_RETURN_IF_ERROR(add_base_records(page));
  return page;
}

Result<void> BackupReader::open_base() {
  std::error_code error;
  std::filesystem::path resolved_path = std::filesystem::canonical(path_, error);
  if (error) return make_system_error(error.value(), "resolve " + path_);
  const std::string base_path =
      resolved_path.replace_filename(std::filesystem::path(header_.base_file_name()).filename());
  Result<BackupReader> base = open(base_path);
  if (!base) {
    return make_error(base.error().code, "{} is incremental, and needs its base: {}", path_,
                      base.error().message);
  }
  // The order of the versions excludes a cycle.
  if (get_backup_identity(base->header_) != header_.base_backup_id() ||
      base->header_.map_version() >= header_.map_version()) {
    return make_error(ErrorCode::kCorruption, "{} is another backup than the base of {}", base_path,
                      path_);
  }
  base_ = std::make_unique<BackupReader>(std::move(*base));
  return {};
}

Result<void> BackupReader::add_base_records(proto::BackupPage& page) {
  if (!page.has_base_page()) return {};
  if (!base_) QFS_RETURN_IF_ERROR(open_base());
  QFS_ASSIGN_OR_RETURN(proto::BackupPage base_page, base_->read_page_at(page.base_page().offset()));
  if (merge_base_page(page, std::move(base_page))) return {};
  return make_error(ErrorCode::kCorruption, "page {} of partition {} in {} exceeds its base page",
                    page.page_index(), page.partition_id(), path_);
}

Result<std::string> BackupReader::read_bytes(size_t length) {
  std::string bytes(length, '\0');
  if (std::fread(bytes.data(), 1, length, file_.get()) == length) return bytes;
  if (std::ferror(file_.get()) != 0) return make_system_error(errno, "read " + path_);
  return make_error(ErrorCode::kCorruption, "{} is truncated", path_);
}

Result<void> BackupReader::read_record(google::protobuf::MessageLite& record) {
  const off_t offset = ftello(file_.get());
  QFS_ASSIGN_OR_RETURN(const std::string prefix, read_bytes(kPrefixLength));
  const auto length = decode_key_integer<uint32_t>(prefix, 0);
  if (length <= kMaxMessageBytes) {
    QFS_ASSIGN_OR_RETURN(const std::string bytes, read_bytes(length));
    if (compute_crc32c(bytes) == decode_key_integer<uint32_t>(prefix, sizeof length) &&
        record.ParseFromString(bytes)) {
      return {};
    }
  }
  return make_error(ErrorCode::kCorruption, "{} fails its checksum at offset {}", path_, offset);
}

Result<proto::BackupHeader> verify_backup_file(const std::string& path, bool allows_incomplete,
                                               std::vector<uint64_t>* byte_counts) {
  QFS_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  BackupCompleteness completeness;
  if (byte_counts != nullptr) byte_counts->assign(reader.get_header().partition_count(), 0);
  while (true) {
    QFS_ASSIGN_OR_RETURN(const std::optional<proto::BackupPage> page, reader.read_page());
    if (!page) break;
    completeness.add_page(*page);
    if (byte_counts != nullptr) (*byte_counts)[page->partition_id()] += page->ByteSizeLong();
  }
  if (!allows_incomplete) QFS_RETURN_IF_ERROR(completeness.check_complete());
  return reader.get_header();
}

}  // namespace quorumfs
