// Applies commands to one partition replica on RocksDB, without Raft. Reports the event loop's CPU
// time per operation, the longest operation, and the growth of the database.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <ctime>
#include <filesystem>

#include "common/stripe_geometry.h"
#include "io/runtime/event_loop.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/queries/partition_queries.h"
#include "metadata/state/partition.h"
#include "replication/buffered_group_store.h"
#include "support/metadata_requests.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr uint64_t kClientCount = 1000;
constexpr uint64_t kDirectoryCount = 1000;
constexpr uint32_t kMeanWriteLength = 13 << 10;
constexpr int kSwapExtentCount = 64;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

class PartitionBenchmark {
 public:
  PartitionBenchmark(const std::string& directory, FeatureVersion format_version)
      : directory_(directory),
        disk_(get_value(loop_.open_disk(directory))),
        storage_(loop_, *disk_, [] {}) {
    partition_.emplace(0, store_);
    proto::PartitionCommand command;
    command.set_raise_format_version(format_version);
    apply(command);
  }

  // Later phases run in a volume.
  void create_volume() {
    proto::MutationRequest request = make_mkdir(kRootInodeId, "volume");
    request.mutable_create_inode()->set_creates_volume(true);
    root_id_ = mutate(request).attributes().inode_id();
  }

  void run_file_phases(uint64_t file_count) {
    std::vector<InodeId> directory_ids;
    while (directory_ids.size() < kDirectoryCount) {
      const auto request = make_mkdir(root_id_, std::to_string(directory_ids.size()));
      directory_ids.push_back(mutate(request).attributes().inode_id());
    }
    const auto get_name = [](uint64_t i) { return fmt::format("shot_beauty_v012.{:07}.exr", i); };
    std::vector<InodeId> inode_ids;
    finish_phase("mkdir");
    for (uint64_t i = 0; i < file_count; ++i) {
      const auto request = make_create(directory_ids[i % kDirectoryCount], get_name(i));
      inode_ids.push_back(mutate(request).attributes().inode_id());
    }
    finish_phase("create");
    // About 1,000 files are being written at any time, with 4 writes each.
    for (uint64_t i = 0; i < 4 * file_count; ++i) {
      const InodeId inode_id = inode_ids[(i / 4 + loop_.get_random_below(1000)) % file_count];
      write(inode_id, std::nullopt, 1 + loop_.get_random_below(2 * kMeanWriteLength),
            loop_.get_random_below(kClientCount));
    }
    finish_phase("append");
    for (uint64_t i = 0; i < file_count; ++i) {
      mutate(make_remove(directory_ids[i % kDirectoryCount], get_name(i)));
    }
    finish_phase("unlink");
    query_live_ranges();
  }

  // Each log has one writer. As in a night, 30% of the writes go to other files, 10 to each.
  void run_job_phases(uint64_t log_count, uint64_t write_count) {
    std::vector<InodeId> log_ids;
    while (log_ids.size() < log_count) log_ids.push_back(create_file());
    finish_phase("create logs");
    InodeId cache_id = 0;
    for (uint64_t i = 0; i < write_count; ++i) {
      if (i % 33 == 0) cache_id = create_file();
      if (i % 33 < 10) {
        write(cache_id, std::nullopt, 4000 + loop_.get_random_below(29'000),
              cache_id % kClientCount);
      } else {
        const uint64_t index = loop_.get_random_below(log_count);
        write(log_ids[index], std::nullopt, 100 + loop_.get_random_below(1000),
              index % kClientCount);
      }
    }
    finish_phase("write of a job");
    query_live_ranges();
    for (const InodeId inode_id : log_ids) merge_file(inode_id);
    finish_phase("swap of 64 extents");
  }

  void run_log_phases(uint64_t extent_count) {
    const InodeId inode_id = create_file();
    for (uint64_t i = 0; i < extent_count; ++i) write(inode_id, std::nullopt, 100, 0);
    finish_phase("append to one log");
    read_randomly(inode_id, 100 * extent_count);
    for (uint64_t i = 0; i < extent_count / 10; ++i) {
      write(inode_id, loop_.get_random_below(100 * extent_count), 100, 0);
    }
    finish_phase("overwrite in the log");
    read_randomly(inode_id, 100 * extent_count);
    mutate(make_truncate(inode_id, 1000));
    finish_phase("truncate the log");
    proto::PartitionCommand command;
    command.mutable_collect_garbage();
    while (partition_->get_tables().header.statistics().garbage_range_count() > 0) apply(command);
    finish_phase("garbage batch");
    query_live_ranges();
  }

 private:
  struct Client {
    uint64_t sequence = 0;
    uint64_t fragment_offset = 0;
  };

  template <typename Function>
  void measure(Function function) {
    const double start_seconds = get_thread_cpu_seconds();
    function();
    const double cpu_seconds = get_thread_cpu_seconds() - start_seconds;
    total_seconds_ += cpu_seconds;
    max_seconds_ = std::max(max_seconds_, cpu_seconds);
    ++operation_count_;
  }

  std::string apply(proto::PartitionCommand& command) {
    command.set_time_ns(loop_.get_wall_time_ns());
    const std::string encoded_command = encode_partition_command(command);
    std::string result;
    measure([&] { result = partition_->apply_command(encoded_command, {++log_index_}); });
    if (store_.get_buffered_bytes() >= options_.write_buffer_bytes) flush_buffer();
    return result;
  }

  proto::MutationResponse mutate(proto::MutationRequest request, uint64_t client_index = 0) {
    const uint64_t sequence = ++clients_[client_index].sequence;
    proto::PartitionCommand command;
    *command.mutable_mutation() =
        add_session(std::move(request), client_index + 1, sequence, sequence);
    return get_value(decode_result<proto::MutationResponse>(apply(command)));
  }

  InodeId create_file() {
    return mutate(make_create(root_id_, fmt::format("file{}", log_index_))).attributes().inode_id();
  }

  static proto::InodeAttributes make_attributes(InodeId inode_id) {
    proto::InodeAttributes file;
    file.set_inode_id(inode_id);
    file.set_generation(1);
    return file;
  }

  proto::ExtentPage read_page(InodeId inode_id, uint64_t offset, uint64_t length) {
    const auto query = make_extent_query(make_attributes(inode_id), offset, length);
    return std::move(*get_value(read_extents(partition_->get_tables(), query)).mutable_pages(0));
  }

  void read_randomly(InodeId inode_id, uint64_t size) {
    for (const uint64_t length : {100, 4 << 10, 128 << 10}) {
      for (int i = 0; i < 5000; ++i)
        measure([&] { read_page(inode_id, loop_.get_random_below(size), length); });
      finish_phase(fmt::format("read of {} bytes", length));
    }
  }

  void merge_file(InodeId inode_id) {
    for (uint64_t offset = 0; offset < UINT64_MAX;) {
      const proto::ExtentPage page = read_page(inode_id, offset, UINT64_MAX);
      offset = page.end_offset();
      for (int first = 0; first < page.extents_size(); first += kSwapExtentCount) {
        proto::PartitionCommand command;
        proto::SwapExtentsRequest& swap = *command.mutable_swap_extents();
        swap.set_inode_id(inode_id);
        swap.mutable_expected_extents()->Add(
            page.extents().begin() + first,
            page.extents().begin() + std::min(first + kSwapExtentCount, page.extents_size()));
        *swap.add_replacement_extents() =
            make_extent(get_total_length(swap.expected_extents()), log_index_,
                        kTestSegmentId + kClientCount, page.extents(first).file_offset());
        apply(command);
      }
    }
  }

  // Appends if `offset` is nullopt. Each client has one segment.
  void write(InodeId inode_id, std::optional<uint64_t> offset, uint32_t length,
             uint64_t client_index) {
    uint64_t& fragment_offset = clients_[client_index].fragment_offset;
    const auto extent = make_extent(length, fragment_offset, kTestSegmentId + client_index);
    fragment_offset += get_shard_length(length);
    const proto::InodeAttributes file = make_attributes(inode_id);
    mutate(offset ? make_write(file, *offset, extent) : make_append(file, extent), client_index);
  }

  void query_live_ranges() {
    for (uint64_t next_index = 0, next_offset = 0; next_index < kClientCount;) {
      proto::GetLiveRangesRequest request;
      request.set_start_fragment_offset(next_offset);
      for (uint64_t i = next_index; i < kClientCount; ++i) {
        request.add_segment_ids(kTestSegmentId + i);
      }
      proto::GetLiveRangesResponse response;
      measure(
          [&] { response = get_live_ranges(partition_->get_tables(), request, TimeSlice(loop_)); });
      next_index += response.segments_size() - (response.has_next_fragment_offset() ? 1 : 0);
      next_offset = response.next_fragment_offset();
    }
    finish_phase("live range query");
  }

  // A node writes the buffer on a worker thread.
  void flush_buffer() {
    const double start_seconds = get_thread_cpu_seconds();
    partition_->flush_to_store();
    const double write_start_seconds = get_thread_cpu_seconds();
    const std::vector<KeyValueUpdate> updates = store_.begin_flush()();
    row_count_ += updates.size();
    for (const KeyValueUpdate& update : updates)
      row_bytes_ += update.key.size() + update.value.size();
    get_value(storage_.get_store().write(updates));
    store_.end_flush();
    const double write_seconds = get_thread_cpu_seconds() - write_start_seconds;
    worker_seconds_ += write_seconds;
    total_seconds_ += get_thread_cpu_seconds() - start_seconds - write_seconds;
  }

  int64_t get_table_bytes() const {
    int64_t table_bytes = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
      std::error_code error;
      const uintmax_t size = entry.file_size(error);
      if (!error && entry.path().extension() == ".sst") table_bytes += size;
    }
    return table_bytes;
  }

  void finish_phase(std::string_view name) {
    flush_buffer();
    get_value(storage_.get_store().flush());
    const int64_t growth_bytes = get_table_bytes() - table_bytes_;
    table_bytes_ += growth_bytes;
    const double count = std::exchange(operation_count_, 0);
    fmt::print(
        "{:22} {:9.0f} operations {:9.2f} us each, {:7.2f} us on a worker, longest "
        "{:7.2f} ms, {:+7.1f} bytes each, flushed {:6.2f} rows of {:6.1f} bytes\n",
        name, count, std::exchange(total_seconds_, 0) / count * 1e6,
        std::exchange(worker_seconds_, 0) / count * 1e6, std::exchange(max_seconds_, 0) * 1e3,
        growth_bytes / count, std::exchange(row_count_, 0) / count,
        std::exchange(row_bytes_, 0) / count);
    std::fflush(stdout);
  }

  std::string directory_;
  ReplicationOptions options_;
  EventLoop loop_;
  std::unique_ptr<Disk> disk_;
  ReplicaStorage storage_;
  std::vector<StoredReplica> stored_replicas_ = get_value(storage_.open(options_));
  BufferedGroupStore store_{storage_, 1};
  std::optional<Partition> partition_;
  std::vector<Client> clients_{kClientCount};
  InodeId root_id_ = kRootInodeId;
  uint64_t log_index_ = 0;
  uint64_t operation_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t row_bytes_ = 0;
  double total_seconds_ = 0;
  double worker_seconds_ = 0;
  double max_seconds_ = 0;
  int64_t table_bytes_ = 0;
};

}  // namespace
}  // namespace quorumfs

int main(int argument_count, char** arguments) {
  CLI::App application("Measures a metadata partition's state machine on RocksDB");
  std::string directory;
  uint64_t file_count = 100'000;
  uint64_t extent_count = 1'000'000;
  application.add_option("directory", directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  bool uses_volume = false;
  application.add_flag("--volume", uses_volume);
  application.add_option("--files", file_count)->check(CLI::PositiveNumber);
  application.add_option("--log-extents", extent_count)->check(CLI::Range(100, 10'000'000));
  uint64_t log_count = 150;
  application.add_option("--logs", log_count)->check(CLI::PositiveNumber);
  quorumfs::FeatureVersion format_version = quorumfs::kMaxFeatureVersion;
  application.add_option("--format-version", format_version)
      ->check(CLI::Range(quorumfs::kVolumesFeature.version, quorumfs::kMaxFeatureVersion));
  CLI11_PARSE(application, argument_count, arguments);
  {
    quorumfs::PartitionBenchmark benchmark(directory, format_version);
    if (uses_volume) benchmark.create_volume();
    benchmark.run_job_phases(log_count, extent_count);
    benchmark.run_file_phases(file_count);
    benchmark.run_log_phases(extent_count);
  }
  std::filesystem::remove_all(directory);
}
