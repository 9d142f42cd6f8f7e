#include "fuse/kernel/split_write_table.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <span>
#include <tuple>

#include "common/check.h"
#include "common/stripe_geometry.h"
#include "common/time.h"
#include "fuse/kernel/kernel_version.h"

namespace quorumfs {
namespace {

constexpr size_t kSlotCount = 4096;
// The kernel refuses a read into less than its largest request.
constexpr size_t kRequestBufferBytes = kMaxStripeLength + 4096;
// A writer's next request follows at once, unless its call has ended or waits for a page.
constexpr Duration kCompletionTimeout = 2s;
constexpr int kPollIntervalMs = 10;
// FUSE_NOTIFY_RESEND of Linux 6.9.
constexpr int32_t kResendNotification = 7;

void* map_memory(size_t length, int flags) {
  return mmap(nullptr, length, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
}

// It has no effect on a request that is answered.
void send_reply(int device_descriptor, uint64_t request_id, uint32_t length) {
  const struct {
    fuse_out_header header;
    fuse_write_out body;
  } reply{{.len = sizeof reply, .unique = request_id}, {.size = length}};
  std::ignore = write(device_descriptor, &reply, sizeof reply);
}

}  // namespace

// Its initial state is all zeros. A kill can interrupt an update, so that writes the other copy.
struct SplitWriteTable::Slot {
  const Part& get_part() const { return copies[current_index]; }
  void set_part(const Part& part) {
    copies[current_index ^ 1] = part;
    current_index ^= 1;
  }

  std::array<Part, 2> copies;
  std::atomic<uint32_t> current_index;
};

// Before Linux 7.2, fuse_resend() can leave an interrupted request in a second list.
SplitWriteTable::SplitWriteTable()
    : slots_(static_cast<Slot*>(map_memory(kSlotCount * sizeof(Slot), MAP_SHARED))),
      may_resend_requests_(has_kernel_version("7.2")) {
  QFS_CHECK(slots_ != MAP_FAILED);
}

SplitWriteTable::~SplitWriteTable() { munmap(slots_, kSlotCount * sizeof(Slot)); }

void SplitWriteTable::record_part(const Part& part) {
  slots_[part.thread_id % kSlotCount].set_part(part);
}

void SplitWriteTable::remove_part(uint32_t thread_id) {
  Slot& slot = slots_[thread_id % kSlotCount];
  if (slot.get_part().thread_id == thread_id) slot.set_part({});
}

bool SplitWriteTable::has_unfinished_call() const {
  return std::ranges::any_of(std::span(slots_, kSlotCount), [](const Slot& slot) {
    const Part& part = slot.get_part();
    return part.next_offset < part.written_offset &&
           (getsid(static_cast<pid_t>(part.thread_id)) >= 0 || errno != ESRCH);
  });
}

void SplitWriteTable::answer_remaining_parts(int device_descriptor) {
  for (const Slot& slot : std::span(slots_, kSlotCount)) {
    if (const Part& part = slot.get_part(); part.thread_id != 0)
      send_reply(device_descriptor, part.request_id, part.length);
  }
  if (!has_unfinished_call()) return;
  void* const buffer = map_memory(kRequestBufferBytes, MAP_PRIVATE);
  if (buffer == MAP_FAILED) return;
  // The mount's process may have read a later part.
  const fuse_out_header resend{.len = sizeof resend, .error = kResendNotification};
  if (may_resend_requests_) std::ignore = write(device_descriptor, &resend, sizeof resend);
  const auto& header = *static_cast<const fuse_in_header*>(buffer);
  const auto& request = *reinterpret_cast<const fuse_write_in*>(&header + 1);
  const auto deadline = std::chrono::steady_clock::now() + kCompletionTimeout;
  while (has_unfinished_call() && std::chrono::steady_clock::now() < deadline) {
    pollfd device{.fd = device_descriptor, .events = POLLIN};
    poll(&device, 1, kPollIntervalMs);
    if ((device.revents & POLLERR) != 0) return;
    if (read(device_descriptor, buffer, kRequestBufferBytes) <= 0) continue;
    Part part = slots_[header.pid % kSlotCount].get_part();
    if (header.opcode != FUSE_WRITE || (request.write_flags & FUSE_WRITE_CACHE) != 0 ||
        header.pid != part.thread_id || request.fh != part.open_handle ||
        request.offset != part.next_offset || part.next_offset >= part.written_offset) {
      continue;
    }
    const uint64_t length = std::min<uint64_t>(request.size, part.written_offset - request.offset);
    send_reply(device_descriptor, header.unique, length);
    part.next_offset += length;
    record_part(part);
  }
}

}  // namespace quorumfs
