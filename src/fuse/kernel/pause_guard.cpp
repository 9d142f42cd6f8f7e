#include "fuse/kernel/pause_guard.h"

#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>
#include <tuple>

#include "common/check.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxSlotCount = 1 << 20;
// Below every timeout, so that the watchdog sees a new deadline before it passes.
constexpr Duration kMaxCheckInterval = 200ms;
// The watchdog's process can be stopped too.
constexpr Duration kStoreTimeout = 1s;
constexpr Duration kStorePollInterval = 50us;

enum class SlotState : uint32_t { kFree, kArmed, kStoring, kStored };

Duration read_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

// fuse_notify_store() raises the size before it copies the data. The one byte of data is at a null
// address, so the call then fails with EFAULT, and changes no page.
void raise_kernel_size(int device_descriptor, fuse_ino_t node_id, uint64_t size) {
  fuse_notify_store_out body{.nodeid = node_id, .offset = size - 1, .size = 1};
  fuse_out_header header{.len = sizeof header + sizeof body + 1, .error = FUSE_NOTIFY_STORE};
  const std::array parts{iovec{&header, sizeof header}, iovec{&body, sizeof body},
                         iovec{nullptr, 1}};
  std::ignore = writev(device_descriptor, parts.data(), parts.size());
}

// Its initial state is all zeros, so only the pages in use take memory.
struct PauseGuard::Table {
  struct Slot {
    std::atomic<SlotState> state;
    fuse_ino_t node_id;
    uint64_t size;
  };

  std::atomic<Duration::rep> deadline;
  std::atomic<bool> has_expired;
  std::atomic<SlotIndex> slot_count;
  std::array<Slot, kMaxSlotCount> slots;
};

PauseGuard::PauseGuard()
    : table_(static_cast<Table*>(mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE,
                                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  QFS_CHECK(table_ != MAP_FAILED);
}

PauseGuard::~PauseGuard() { munmap(table_, sizeof(Table)); }

std::optional<PauseGuard::SlotIndex> PauseGuard::add_size(fuse_ino_t node_id, uint64_t size) {
  if (free_indexes_.empty()) {
    if (table_->slot_count == kMaxSlotCount) return std::nullopt;
    free_indexes_.push_back(table_->slot_count++);
  }
  const SlotIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  Table::Slot& slot = table_->slots[index];
  slot.node_id = node_id;
  slot.size = size;
  slot.state = SlotState::kArmed;
  return index;
}

std::optional<uint64_t> PauseGuard::remove_size(SlotIndex index) {
  Table::Slot& slot = table_->slots[index];
  SlotState state = SlotState::kArmed;
  const bool is_unused = slot.state.compare_exchange_strong(state, SlotState::kFree);
  for (Duration wait_time{}; slot.state == SlotState::kStoring; wait_time += kStorePollInterval) {
    if (wait_time >= kStoreTimeout) return slot.size;
    std::this_thread::sleep_for(kStorePollInterval);
  }
  free_indexes_.push_back(index);
  return is_unused ? std::nullopt : std::optional(slot.size);
}

bool PauseGuard::is_size_stored(SlotIndex index) const {
  return table_->slots[index].state != SlotState::kArmed;
}

void PauseGuard::extend_deadline(Duration timeout) {
  table_->deadline = (read_clock() + timeout).count();
}

void PauseGuard::check_expiry() {
  if (table_->has_expired && table_->has_expired.exchange(false) && expiry_handler_)
    expiry_handler_();
}

Duration PauseGuard::store_sizes_if_expired(int device_descriptor) {
  const auto get_remaining_time = [this] { return Duration(table_->deadline) - read_clock(); };
  if (const Duration remaining_time = get_remaining_time(); remaining_time > 0s)
    return std::min(remaining_time, kMaxCheckInterval);
  for (SlotIndex index = 0; index < table_->slot_count && get_remaining_time() <= 0s; ++index) {
    Table::Slot& slot = table_->slots[index];
    SlotState state = SlotState::kArmed;
    if (!slot.state.compare_exchange_strong(state, SlotState::kStoring)) continue;
    table_->has_expired = true;
    raise_kernel_size(device_descriptor, slot.node_id, slot.size);
    slot.state = SlotState::kStored;
  }
  return kMaxCheckInterval;
}

}  // namespace quorumfs
