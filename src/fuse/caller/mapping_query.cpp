#include "fuse/caller/mapping_query.h"

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <optional>
#include <set>
#include <utility>

#include "fuse/caller/call_transfers.h"
#include "fuse/caller/thread_files.h"
#include "mount_table/mount_table.h"

namespace quorumfs {
namespace {

// struct procmap_query of Linux 6.11.
struct MappingQuery {
  static constexpr uint64_t kSharedFlag = 0x08;
  static constexpr uint64_t kCoveringOrNextFlag = 0x10;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = kCoveringOrNextFlag;
  uint64_t query_address = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode_id = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint64_t, 3> name_and_build_id_buffers{};
};
constexpr unsigned long kMappingQueryCommand = _IOWR('f', 17, MappingQuery);

// These two return the devices of the shared mappings that overlap a range of addresses.
// Returns nullopt if the kernel lacks PROCMAP_QUERY.
std::optional<std::set<dev_t>> query_mapped_devices(pid_t thread_id, uint64_t begin, uint64_t end) {
  const Result<Descriptor> file = open_thread_file(thread_id, "maps");
  if (!file) return std::nullopt;
  std::set<dev_t> devices;
  while (begin < end) {
    MappingQuery query{.query_address = begin};
    // With this filter, the kernel's search would continue beyond a shorter range.
    if (end == UINT64_MAX) query.query_flags |= MappingQuery::kSharedFlag;
    if (ioctl(file->get_number(), kMappingQueryCommand, &query) != 0)
      return errno == ENOENT ? std::optional(devices) : std::nullopt;
    if (query.begin < end && (query.flags & MappingQuery::kSharedFlag) != 0 &&
        std::cmp_equal(query.page_size, getpagesize())) {
      devices.insert(makedev(query.device_major, query.device_minor));
    }
    begin = query.end;
  }
  return devices;
}

std::set<dev_t> list_mapped_devices(pid_t thread_id, uint64_t begin, uint64_t end) {
  if (auto devices = query_mapped_devices(thread_id, begin, end)) return std::move(*devices);
  std::set<dev_t> devices;
  for (const SharedMapping& mapping : read_shared_mappings(thread_id)) {
    if (mapping.begin < end && begin < mapping.end) devices.insert(mapping.device_number);
  }
  return devices;
}

// No mount table lists the device of anonymous shared memory. Returns 0 if it is unknown.
dev_t get_shared_memory_device() {
  static const dev_t device_number = [] {
    const Descriptor file(memfd_create("device-probe", MFD_CLOEXEC));
    struct stat status{};
    return fstat(file.get_number(), &status) == 0 ? status.st_dev : 0;
  }();
  return device_number;
}

std::vector<MountTableEntry> read_thread_mount_table(pid_t thread_id) {
  return read_mount_table(fmt::format("/proc/{}/mountinfo", thread_id));
}

}  // namespace

bool may_have_mapped_buffer(const SystemCall& call) {
  if (!call.is_synchronous_read()) return false;
  const pid_t thread_id = call.thread_id;
  const Transfer transfer = get_synchronous_transfer(call);
  // Reading a vector of buffers could cause a page fault.
  const uint64_t begin = transfer.is_vectored ? 0 : transfer.address;
  const uint64_t end = transfer.is_vectored ? UINT64_MAX : begin + transfer.count;
  std::set<dev_t> devices = list_mapped_devices(thread_id, begin, end);
  std::erase_if(devices, [](dev_t device_number) {
    return major(device_number) != 0 || device_number == get_shared_memory_device();
  });
  if (devices.empty()) return false;
  // An unlisted device can be a detached mount, or one of another namespace.
  for (const MountTableEntry& entry : read_thread_mount_table(thread_id)) {
    if (!entry.file_system_type.starts_with("fuse")) devices.erase(entry.device_number);
  }
  return !devices.empty();
}

bool is_on_other_device(pid_t thread_id, uint32_t descriptor, dev_t device_number) {
  const uint64_t mount_id =
      parse_field(read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor)), "\nmnt_id:");
  return std::ranges::any_of(read_thread_mount_table(thread_id), [&](const MountTableEntry& entry) {
    return std::cmp_equal(entry.mount_id, mount_id) && entry.device_number != device_number;
  });
}

}  // namespace quorumfs
