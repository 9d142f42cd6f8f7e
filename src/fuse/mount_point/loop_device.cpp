#include "fuse/mount_point/loop_device.h"

#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

namespace quorumfs {
namespace {

// Another process can take a free device first.
constexpr int kMaxAttemptCount = 100;

}  // namespace

Result<LoopDevice> LoopDevice::create_empty() {
  QFS_ASSIGN_OR_RETURN(const Descriptor control,
                       Descriptor::open_path("/dev/loop-control", O_RDWR));
  const Descriptor contents(memfd_create("quorumfs", MFD_CLOEXEC));
  if (contents.get_number() < 0) return make_system_error(errno, "memfd_create");
  loop_config config{.fd = static_cast<uint32_t>(contents.get_number())};
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  for (int attempt = 1;; ++attempt) {
    const int index = ioctl(control.get_number(), LOOP_CTL_GET_FREE);
    if (index < 0) return make_system_error(errno, "find a free loop device");
    std::string path = fmt::format("/dev/loop{}", index);
    QFS_ASSIGN_OR_RETURN(Descriptor device, Descriptor::open_path(path, O_RDWR));
    if (ioctl(device.get_number(), LOOP_CONFIGURE, &config) == 0)
      return LoopDevice{std::move(path), std::move(device)};
    if (errno != EBUSY || attempt == kMaxAttemptCount)
      return make_system_error(errno, "configure " + path);
  }
}

}  // namespace quorumfs
