#include "io/store/rocksdb_verification.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <filesystem>

#include "io/process/descriptor.h"
#include "io/store/rocksdb_environment.h"

namespace quorumfs {
namespace {

// It stands for the manifest that it names, too.
constexpr char kCurrentFileName[] = "/CURRENT";
// POSIX_FADV_DONTNEED drops only the folios that its range covers entirely.
constexpr off_t kMaxFolioBytes = 2 << 20;

// Opens the store a second time, as a restart would. RocksDB reads a manifest only through the
// page cache.
rocksdb::Status verify_manifest(rocksdb::DB& database) {
  std::vector<std::string> names;
  uint64_t manifest_size = 0;
  rocksdb::Status status = database.GetLiveFiles(names, &manifest_size, /*flush_memtable=*/false);
  if (!status.ok()) return status;
  for (const std::string& name : names) {
    if (name.ends_with(".sst")) continue;
    if (const auto file = Descriptor::open_path(database.GetName() + name, O_RDONLY)) {
      ::posix_fadvise(file->get_number(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
  rocksdb::Options options;
  options.info_log = database.GetDBOptions().info_log;
  // With these, it opens only a few table files.
  options.max_open_files = 20;
  options.max_file_opening_threads = 1;
  options.skip_stats_update_on_db_open = true;
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  rocksdb::DB* second_database = nullptr;
  status = rocksdb::DB::OpenForReadOnly(options, database.GetName(), &second_database);
  const std::unique_ptr<rocksdb::DB> owner(second_database);
  if (!status.ok()) return status;
  // RocksDB takes a record with a damaged length for a torn write, and ignores all later ones.
  for (const rocksdb::LiveFileMetaData& table : tables) {
    if (table.largest_seqno > second_database->GetLatestSequenceNumber())
      return rocksdb::Status::Corruption("the manifest ends before the record of", table.name);
  }
  return status;
}

// A footer has no checksum. With a version below 2, all checksums match but no block decompresses.
rocksdb::Status verify_format_version(const std::string& path) {
  constexpr off_t kVersionOffsetFromEnd = 12;
  constexpr uint8_t kMinFormatVersion = 2;
  const Result<Descriptor> file = Descriptor::open_path(path, O_RDONLY);
  if (!file) return rocksdb::Status::IOError(file.error().message);
  const off_t offset = ::lseek(file->get_number(), -kVersionOffsetFromEnd, SEEK_END);
  ::posix_fadvise(file->get_number(), offset - offset % kMaxFolioBytes, 0, POSIX_FADV_DONTNEED);
  uint8_t version = 0;
  if (::read(file->get_number(), &version, 1) != 1)
    return rocksdb::Status::IOError("cannot read the footer");
  if (version >= kMinFormatVersion) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(fmt::format("the footer has format_version={}", version));
}

rocksdb::Status verify_table(rocksdb::DB& database, const std::string& path) {
  // The default options have a block cache of their own.
  rocksdb::BlockBasedTableOptions table;
  // VerifyChecksum() skips the filter partitions. The open reads them in order to pin them.
  table.filter_policy = database.GetOptions()
                            .table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
                            ->filter_policy;
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kAll;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.use_direct_reads = true;
  const rocksdb::Status status =
      rocksdb::VerifySstFileChecksum(options, rocksdb::EnvOptions(options), path);
  return status.ok() ? verify_format_version(path) : status;
}

}  // namespace

std::vector<std::string> list_rocksdb_files(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  std::vector<std::string> names{kCurrentFileName};
  for (const rocksdb::LiveFileMetaData& table : tables) names.push_back(table.name);
  return names;
}

Result<uint64_t> verify_rocksdb_file(rocksdb::DB& database, const std::string& name) {
  database.DisableFileDeletions().PermitUncheckedError();
  const absl::Cleanup enable_deletions = [&] {
    database.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
  };
  if (std::ranges::count(list_rocksdb_files(database), name) == 0) return 0;
  const std::string path = database.GetName() + name;
  rocksdb::Status status =
      name == kCurrentFileName ? verify_manifest(database) : verify_table(database, path);
  uint64_t size = 0;
  if (status.ok()) status = database.GetEnv()->GetFileSize(path, &size);
  if (status.ok()) return size;
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound();
  ErrorCode code = is_damaged ? ErrorCode::kCorruption : ErrorCode::kIoError;
  if (lacks_descriptor(status)) code = ErrorCode::kUnavailable;
  return make_error(code, "verify {}: {}", path, status.ToString());
}

}  // namespace quorumfs
