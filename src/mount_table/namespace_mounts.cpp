#include "mount_table/namespace_mounts.h"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <climits>
#include <optional>
#include <vector>

#include "io/process/descriptor.h"

namespace quorumfs {
namespace {

// The interface of Linux 6.12, which older headers lack.
struct NamespaceInfo {
  uint32_t size = sizeof(NamespaceInfo);
  uint32_t mount_count = 0;
  uint64_t namespace_id = 0;
};

struct MountRequest {
  uint32_t size = sizeof(MountRequest);
  uint32_t unused = 0;
  uint64_t unique_mount_id = 0;
  // The mask of statmount(2), or the id after which listmount(2) continues.
  uint64_t parameter = 0;
  uint64_t namespace_id = 0;
};

struct MountStatus {
  std::array<char, 16> unused_header;
  uint32_t device_major;
  uint32_t device_minor;
  std::array<char, 32> unused_ids;
  uint32_t mount_id;
  std::array<char, 44> unused_attributes;
  uint32_t root_offset;
  std::array<char, 404> unused_fields;
  std::array<char, 2 * size_t{PATH_MAX}> strings;
};
static_assert(offsetof(MountStatus, strings) == 512);

constexpr unsigned long kGetNextNamespace = _IOR(0xb7, 11, NamespaceInfo);
constexpr unsigned long kGetPreviousNamespace = _IOR(0xb7, 12, NamespaceInfo);
constexpr long kStatmountNumber = 457;
constexpr long kListmountNumber = 458;
constexpr uint64_t kRootMountId = UINT64_MAX;
// STATMOUNT_SB_BASIC, STATMOUNT_MNT_BASIC and STATMOUNT_MNT_ROOT.
constexpr uint64_t kDeviceMask = 0x1;
constexpr uint64_t kMountIdMask = 0x2;
constexpr uint64_t kRootMask = 0x8;
constexpr size_t kPageLength = 256;

std::vector<uint64_t> list_unique_mount_ids(uint64_t namespace_id) {
  std::vector<uint64_t> mount_ids;
  MountRequest request{.unique_mount_id = kRootMountId, .namespace_id = namespace_id};
  while (true) {
    std::array<uint64_t, kPageLength> page{};
    const long count = syscall(kListmountNumber, &request, page.data(), page.size(), 0);
    if (count <= 0) return mount_ids;
    mount_ids.insert(mount_ids.end(), page.begin(), page.begin() + count);
    request.parameter = mount_ids.back();
  }
}

void add_roots(uint64_t namespace_id, dev_t device_number, std::map<int, std::string>& roots) {
  MountStatus status{};
  for (const uint64_t mount_id : list_unique_mount_ids(namespace_id)) {
    const auto read_status = [&](uint64_t mask) {
      const MountRequest request{
          .unique_mount_id = mount_id, .parameter = mask, .namespace_id = namespace_id};
      return syscall(kStatmountNumber, &request, &status, sizeof status, 0) == 0;
    };
    if (read_status(kDeviceMask) &&
        makedev(status.device_major, status.device_minor) == device_number &&
        read_status(kMountIdMask | kRootMask)) {
      roots[static_cast<int>(status.mount_id)] = &status.strings.at(status.root_offset);
    }
  }
}

}  // namespace

std::map<int, std::string> list_roots_in_other_namespaces(
    dev_t device_number, const std::set<std::string>& skipped_namespaces) {
  std::map<int, std::string> roots;
  for (const unsigned long direction : {kGetPreviousNamespace, kGetNextNamespace}) {
    std::optional<Descriptor> current(std::in_place,
                                      open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
    while (true) {
      NamespaceInfo info;
      current.emplace(ioctl(current->get_number(), direction, &info));
      struct stat status{};
      if (fstat(current->get_number(), &status) != 0) break;
      if (!skipped_namespaces.contains(fmt::format("mnt:[{}]", status.st_ino)))
        add_roots(info.namespace_id, device_number, roots);
    }
  }
  return roots;
}

}  // namespace quorumfs
