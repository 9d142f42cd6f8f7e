// Serves in-memory disk images through FUSE with the service times of a hard disk, for
// tools/measure_hard_disks.py. A loop device and a real file system go on top of each image.
//
// Each disk has one FIFO queue and no cache, so a flush is free. A request costs its length at
// 150 MB/s, plus 6.67 ms unless it starts within 1 MB of the end of the previous one, where it
// passes over the gap at that rate. A sequential write to an idle disk waits half a rotation.
#include <fcntl.h>
#include <fuse3/fuse_lowlevel.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <queue>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr int64_t kDiskBytes = int64_t{128} << 30;
constexpr int64_t kPageBytes = 4096;
constexpr int64_t kMaxGapBytes = 1'000'000;
constexpr int64_t kSeekNanoseconds = 6'666'667;
constexpr int64_t kHalfRotationNanoseconds = 4'166'667;
constexpr fuse_ino_t kFirstInode = 2;
constexpr double kCacheSeconds = 1e6;

// One row of the counter file. A request takes its cost times `delay_factor`, which may be 0.
struct Counters {
  int64_t delay_factor, read_count, write_count, read_bytes, write_bytes, read_seeks, write_seeks,
      busy_nanoseconds;
};

struct Disk {
  char* data = nullptr;
  Counters* counters = nullptr;
  std::vector<bool> is_page_used;
  int64_t head_offset = 0;
  Clock::time_point idle_time;
};

struct Completion {
  bool operator<(const Completion& other) const { return time > other.time; }

  Clock::time_point time;
  fuse_req_t request;
  // Null for a write.
  const char* read_data;
  int64_t length;
};

std::vector<Disk> disks;
std::mutex completion_mutex;
std::condition_variable completion_added;
std::priority_queue<Completion> completions;

int64_t get_transfer_nanoseconds(int64_t length) { return length * 1000 / 150; }

void send_reply(const Completion& completion) {
  if (completion.read_data != nullptr) {
    fuse_reply_buf(completion.request, completion.read_data, completion.length);
  } else {
    fuse_reply_write(completion.request, completion.length);
  }
}

void schedule_reply(fuse_req_t request, Disk& disk, int64_t offset, int64_t length, bool is_read) {
  Counters& counters = *disk.counters;
  const Clock::time_point now = Clock::now();
  const int64_t gap = std::abs(offset - disk.head_offset);
  int64_t positioning_cost = get_transfer_nanoseconds(gap);
  if (gap > kMaxGapBytes) {
    positioning_cost = kSeekNanoseconds;
    ++(is_read ? counters.read_seeks : counters.write_seeks);
  } else if (!is_read && counters.delay_factor != 0 && now > disk.idle_time) {
    positioning_cost = std::max(positioning_cost, kHalfRotationNanoseconds);
  }
  const int64_t cost = positioning_cost + get_transfer_nanoseconds(length);
  disk.head_offset = offset + length;
  ++(is_read ? counters.read_count : counters.write_count);
  (is_read ? counters.read_bytes : counters.write_bytes) += length;
  counters.busy_nanoseconds += cost * std::max<int64_t>(counters.delay_factor, 1);
  Completion completion{now, request, is_read ? disk.data + offset : nullptr, length};
  if (counters.delay_factor == 0) return send_reply(completion);
  disk.idle_time =
      std::max(now, disk.idle_time) + std::chrono::nanoseconds(cost * counters.delay_factor);
  completion.time = disk.idle_time;
  const std::lock_guard lock(completion_mutex);
  if (completions.empty() || completion.time < completions.top().time)
    completion_added.notify_one();
  completions.push(completion);
}

void run_completions() {
  std::unique_lock lock(completion_mutex);
  while (true) {
    if (completions.empty()) {
      completion_added.wait(lock);
    } else if (const Completion next = completions.top(); next.time > Clock::now()) {
      completion_added.wait_until(lock, next.time);
    } else {
      completions.pop();
      lock.unlock();
      send_reply(next);
      lock.lock();
    }
  }
}

// Pages of zeros take no memory.
void store_bytes(Disk& disk, int64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kPageBytes - offset % kPageBytes);
    if (disk.is_page_used[offset / kPageBytes] || part.find_first_not_of('\0') != part.npos) {
      disk.is_page_used[offset / kPageBytes] = true;
      std::memcpy(disk.data + offset, part.data(), part.size());
    }
    offset += std::ssize(part);
    bytes.remove_prefix(part.size());
  }
}

struct stat get_attributes(fuse_ino_t inode) {
  struct stat attributes{};
  attributes.st_ino = inode;
  attributes.st_nlink = 1;
  attributes.st_mode = inode == FUSE_ROOT_ID ? S_IFDIR | 0700 : S_IFREG | 0600;
  attributes.st_size = kDiskBytes;
  return attributes;
}

fuse_lowlevel_ops create_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    connection->max_background = connection->congestion_threshold = 60000;
    connection->want &= ~(FUSE_CAP_SPLICE_READ | FUSE_CAP_AUTO_INVAL_DATA);
  };
  operations.lookup = [](fuse_req_t request, fuse_ino_t, const char* name) {
    const fuse_ino_t inode = kFirstInode + std::strtoul(name, nullptr, 10);
    const fuse_entry_param entry{inode, 1, get_attributes(inode), kCacheSeconds, kCacheSeconds};
    if (inode - kFirstInode < disks.size()) {
      fuse_reply_entry(request, &entry);
    } else {
      fuse_reply_err(request, ENOENT);
    }
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    const struct stat attributes = get_attributes(inode);
    fuse_reply_attr(request, &attributes, kCacheSeconds);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t inode, size_t length, off_t offset,
                       fuse_file_info*) {
    schedule_reply(request, disks[inode - kFirstInode], offset,
                   std::min(static_cast<int64_t>(length), kDiskBytes - offset), /*is_read=*/true);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t inode, const char* bytes, size_t length,
                        off_t offset, fuse_file_info*) {
    Disk& disk = disks[inode - kFirstInode];
    store_bytes(disk, offset, {bytes, length});
    schedule_reply(request, disk, offset, static_cast<int64_t>(length), /*is_read=*/false);
  };
  return operations;
}

void* map_memory(size_t length, int flags, int descriptor) {
  void* memory = mmap(nullptr, length, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  if (memory != MAP_FAILED) return memory;
  std::perror("mmap");
  _exit(1);
}

}  // namespace

int main(int argument_count, char** arguments) {
  CLI::App app("Serves the images MOUNT_POINT/0, MOUNT_POINT/1, ... of emulated hard disks");
  std::string mount_point;
  std::string counter_path;
  size_t disk_count = 0;
  app.add_option("MOUNT_POINT", mount_point)->required()->check(CLI::ExistingDirectory);
  app.add_option("COUNTER_FILE", counter_path, "64 bytes per disk")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("DISK_COUNT", disk_count)->required()->check(CLI::Range(1, 512));
  CLI11_PARSE(app, argument_count, arguments);

  auto* counters = static_cast<Counters*>(
      map_memory(disk_count * sizeof(Counters), MAP_SHARED, open(counter_path.c_str(), O_RDWR)));
  disks.resize(disk_count);
  for (Disk& disk : disks) {
    disk.data =
        static_cast<char*>(map_memory(kDiskBytes, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1));
    madvise(disk.data, kDiskBytes, MADV_NOHUGEPAGE);
    disk.counters = counters++;
    disk.is_page_used.resize(kDiskBytes / kPageBytes);
  }
  const fuse_lowlevel_ops operations = create_operations();
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse_session* session =
      fuse_session_new(&fuse_arguments, &operations, sizeof operations, nullptr);
  if (session == nullptr || fuse_session_mount(session, mount_point.c_str()) != 0) return 1;
  std::thread(run_completions).detach();
  _exit(fuse_session_loop(session) == 0 ? 0 : 1);
}
