// Fills the partitions of a new, stopped cluster with empty files. The table files are built once
// and hard-linked into the store of every replica.
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <future>
#include <random>

#include "io/store/rocksdb_store.h"
#include "metadata/state/partition_tables.h"
#include "metadata/state/varint_codec.h"
#include "replication/replica_storage.h"

namespace quorumfs {
namespace {

constexpr uint64_t kFilesPerDirectory = 1000;
constexpr uint64_t kDirectoriesPerTable = 1000;
// The files *.samples beside the tables list these for metadata_load.
constexpr uint64_t kFilesPerSample = 50;
constexpr uint64_t kFirstInodeCounter = 2;

void check_status(const rocksdb::Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

// The ids of a directory's files follow its own.
InodeId get_inode_id(PartitionId partition_id, uint64_t directory_index, uint64_t file_number = 0) {
  return make_inode_id(
      partition_id, kFirstInodeCounter + directory_index * (kFilesPerDirectory + 1) + file_number);
}

// Writes one table file. A partition's data id is its id.
class TableWriter {
 public:
  TableWriter(PartitionId partition_id, const std::string& path)
      : prefix_(get_data_prefix(partition_id)) {
    check_status(writer_.Open(path));
  }
  ~TableWriter() { QFS_CHECK(writer_.Finish().ok()); }

  void put_record(std::string_view key, const google::protobuf::MessageLite& record) {
    check_status(writer_.Put(encode_key(prefix_, key), record.SerializeAsString()));
  }

  void put_entry(InodeId directory_id, const std::string& name, InodeId inode_id, uint32_t type) {
    proto::DirectoryEntry entry;
    entry.set_inode_id(inode_id);
    entry.set_file_type(type);
    put_record(keys::make_entry_key(directory_id, name), entry);
  }

  // The leader counts the other inodes.
  void put_root_usage() {
    check_status(writer_.Put(prefix_ + encode_key(keys::kUsageTag, kRootVolumeId, /*uid=*/0U),
                             encode_varints(0U, 1U, 0U)));
  }

  void put_inode(InodeId inode_id, uint32_t type, uint64_t random_bits) {
    proto::InodeRecord inode;
    proto::InodeAttributes& attributes = *inode.mutable_attributes();
    attributes.set_inode_id(inode_id);
    attributes.set_generation(1);
    attributes.set_version(1);
    attributes.set_mode(type | 0755);
    attributes.set_link_count(S_ISDIR(type) ? 2 : 1);
    if (S_ISDIR(type)) {
      attributes.set_parent_id(kRootInodeId);
      attributes.set_size(kFilesPerDirectory);
    }
    attributes.set_atime_ns(1'700'000'000'000'000'000 + (random_bits >> 8));
    attributes.set_mtime_ns(attributes.atime_ns() + random_bits % 100'000'000'000);
    attributes.set_ctime_ns(attributes.mtime_ns());
    put_record(keys::FixedKey(keys::kInodeTag, inode_id), inode);
  }

 private:
  std::string prefix_;
  rocksdb::SstFileWriter writer_{{}, create_rocksdb_options()};
};

void write_directories(PartitionId id, uint64_t begin, uint64_t end, const std::string& path) {
  TableWriter entries(id, fmt::format("{}/{}.entries", path, begin));
  TableWriter inodes(id, fmt::format("{}/{}.inodes", path, begin));
  std::ofstream samples(fmt::format("{}.{}.samples", path, begin));
  std::mt19937_64 random_engine(get_inode_id(id, begin));
  for (uint64_t index = begin; index < end; ++index) {
    inodes.put_inode(get_inode_id(id, index), S_IFDIR, random_engine());
    for (uint64_t number = 1; number <= kFilesPerDirectory; ++number) {
      const InodeId inode_id = get_inode_id(id, index, number);
      const std::string name =
          fmt::format("beauty.{:04}.{:08x}.exr", number, random_engine() >> 32);
      entries.put_entry(get_inode_id(id, index), name, inode_id, S_IFREG);
      if (number % kFilesPerSample == 0) {
        samples << fmt::format("{} {} {}\n", get_inode_id(id, index), name, inode_id);
      }
      inodes.put_inode(inode_id, S_IFREG, random_engine());
    }
  }
}

void write_partition(PartitionId id, uint32_t partition_count, uint64_t directory_count,
                     const std::string& path) {
  std::filesystem::create_directories(path);
  proto::PartitionHeader header;
  // Only some replicas replay the cluster's `raise_format_version`, so it must change nothing.
  header.set_format_version(kMaxFeatureVersion);
  header.set_usage_cursor(make_inode_id(id, kFirstInodeCounter));
  header.set_next_inode_counter(kFirstInodeCounter + directory_count * (kFilesPerDirectory + 1));
  header.set_next_transaction_id(1);
  header.mutable_statistics()->set_directory_count(directory_count + (id == 0 ? 1 : 0));
  header.mutable_statistics()->set_file_count(directory_count * kFilesPerDirectory);
  TableWriter(id, path + "/header").put_record(keys::FixedKey(keys::kHeaderTag), header);
  if (id == 0) {
    TableWriter root(id, path + "/root");
    TableWriter(id, path + "/usage").put_root_usage();
    for (uint64_t i = 0; i < directory_count * partition_count; ++i) {
      root.put_entry(kRootInodeId, fmt::format("shot{:08}", i),
                     get_inode_id(i % partition_count, i / partition_count), S_IFDIR);
    }
  }
  std::deque<std::future<void>> jobs;
  for (uint64_t begin = 0; begin < directory_count; begin += kDirectoriesPerTable) {
    const uint64_t end = std::min(begin + kDirectoriesPerTable, directory_count);
    jobs.push_back(std::async(std::launch::async, write_directories, id, begin, end, path));
    for (; jobs.size() > (end == directory_count ? 0 : 7); jobs.pop_front()) jobs.front().get();
  }
}

std::map<std::string, std::string> read_records(const std::string& store_path) {
  std::map<std::string, std::string> records;
  QFS_CHECK(open_rocksdb_store(store_path).value()->scan("", "\xff", [&](auto key, auto value) {
    return records.emplace(key, value).second;
  }));
  return records;
}

// The store is recreated, because only an empty one ingests files into its last level.
void link_partitions(const std::string& store_path, uint32_t partition_count,
                     const std::string& table_directory) {
  std::map<std::string, std::string> records = read_records(store_path);
  std::filesystem::remove_all(store_path);
  rocksdb::DB* opened = nullptr;
  check_status(rocksdb::DB::Open(create_rocksdb_options(), store_path, &opened));
  const std::unique_ptr<rocksdb::DB> database(opened);
  for (PartitionId id = 0; id < partition_count; ++id) {
    const auto record = records.find(get_descriptor_key(id));
    if (record == records.end()) continue;
    proto::ReplicaDescriptor descriptor;
    QFS_CHECK(descriptor.ParseFromString(record->second));
    descriptor.set_data_id(id);
    record->second = descriptor.SerializeAsString();
    std::vector<std::string> link_paths;
    for (const auto& entry :
         std::filesystem::directory_iterator(fmt::format("{}/{}", table_directory, id))) {
      link_paths.push_back(store_path / entry.path().filename());
      std::filesystem::create_hard_link(entry.path(), link_paths.back());
    }
    check_status(database->IngestExternalFile(link_paths,
                                              {.move_files = true, .write_global_seqno = false}));
  }
  for (const auto& [key, value] : records) check_status(database->Put({}, key, value));
  check_status(database->Flush({}));
}

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  CLI::App application("Fills the partitions of a new, stopped cluster with empty files");
  std::string table_directory;
  std::vector<std::string> store_paths;
  uint64_t file_count = 100'000'000;
  uint32_t partition_count = 4;
  application.add_option("table_directory", table_directory, "Created if it is absent")->required();
  application.add_option("stores", store_paths, "Each node's replication/store")
      ->required()
      ->check(CLI::ExistingDirectory);
  application.add_option("--files", file_count)->check(CLI::Range(1e6, 1e10));
  application.add_option("--partitions", partition_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(application, argument_count, arguments);
  if (!std::filesystem::exists(table_directory)) {
    for (uint32_t id = 0; id < partition_count; ++id) {
      quorumfs::write_partition(id, partition_count,
                                file_count / partition_count / quorumfs::kFilesPerDirectory,
                                fmt::format("{}/{}", table_directory, id));
    }
  }
  for (const std::string& path : store_paths) {
    quorumfs::link_partitions(path, partition_count, table_directory);
  }
}
