#include "fuse/caller/call_transfers.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include "fuse/caller/compat_system_calls.h"
#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// The default of fs.aio-max-nr.
constexpr uint64_t kMaxControlBlockCount = 65536;
constexpr std::string_view kAioMappingPrefix = "/[aio]";
constexpr std::string_view kRingMappingName = "anon_inode:[io_uring]";

struct RingState {
  uint32_t entry_count = 1;
  uint32_t consumed_count = 0;
  // The ring has posted as many completions as it has consumed entries.
  bool is_idle = false;
  // It also has no submission in progress, whose entries do not yet count as consumed.
  bool is_drained = false;
  uint32_t submitted_count = 0;
};

RingState read_ring_state(pid_t thread_id, uint64_t address) {
  // The offsets of these counters are the same in every ring of a kernel.
  static const std::optional<io_uring_params> layout = [] {
    io_uring_params parameters{};
    const Descriptor ring(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
    return ring.get_number() >= 0 ? std::optional(parameters) : std::nullopt;
  }();
  if (!layout) return {};
  const size_t word_count = layout->cq_off.cqes / sizeof(uint32_t);
  const std::vector<uint32_t> words = read_array<uint32_t>(thread_id, address, word_count);
  if (words.size() < word_count) return {};
  const auto get_word = [&](uint32_t offset) { return words[offset / sizeof(uint32_t)]; };
  const bool is_idle = get_word(layout->cq_off.tail) == get_word(layout->sq_off.head);
  return {.entry_count = std::max(get_word(layout->sq_off.ring_entries), 1U),
          .consumed_count = get_word(layout->sq_off.head),
          .is_idle = is_idle,
          .is_drained = is_idle && get_word(layout->sq_off.tail) == get_word(layout->sq_off.head),
          .submitted_count = get_word(layout->sq_off.tail)};
}

// Calls visit(entry, index, ring) for each submission entry of the thread's process.
template <typename Visit>
void visit_submission_entries(pid_t thread_id, Visit visit) {
  std::vector<SharedMapping> mappings = read_shared_mappings(thread_id);
  std::erase_if(mappings,
                [](const SharedMapping& mapping) { return mapping.path != kRingMappingName; });
  std::map<uint64_t, RingState> rings_by_inode_id;
  for (const SharedMapping& mapping : mappings) {
    if (mapping.file_offset != IORING_OFF_SQ_RING) continue;
    rings_by_inode_id[mapping.inode_id] = read_ring_state(thread_id, mapping.begin);
  }
  for (const SharedMapping& mapping : mappings) {
    if (mapping.file_offset != IORING_OFF_SQES) continue;
    const RingState& ring = rings_by_inode_id[mapping.inode_id];
    const size_t length = mapping.end - mapping.begin;
    const auto entries =
        read_array<io_uring_sqe>(thread_id, mapping.begin, length / sizeof(io_uring_sqe));
    // IORING_SETUP_SQE128.
    const size_t stride =
        std::cmp_greater(length, getpagesize()) && entries.size() > ring.entry_count ? 2 : 1;
    for (uint32_t index = 0; index * stride < entries.size(); ++index) {
      visit(entries[index * stride], index, ring);
    }
  }
}

// Reads an array of pointers or of size_t.
std::vector<uint64_t> read_words(pid_t thread_id, bool is_32_bit, uint64_t address,
                                 size_t word_count) {
  if (!is_32_bit) return read_array<uint64_t>(thread_id, address, word_count);
  const std::vector<uint32_t> words = read_array<uint32_t>(thread_id, address, word_count);
  return {words.begin(), words.end()};
}

}  // namespace

Transfer get_synchronous_transfer(const SystemCall& call) {
  const auto is_any_of = [&](auto... numbers) { return ((call.number == numbers) || ...); };
  const bool has_offset = !is_any_of(SYS_read, SYS_readv, SYS_write, SYS_writev);
  return {.descriptor = call.arguments[0],
          .address = call.arguments[1],
          .count = call.arguments[2],
          .is_vectored = !is_any_of(SYS_read, SYS_pread64, SYS_write, SYS_pwrite64),
          .offset = has_offset ? call.arguments[3] : Transfer::kFileOffset,
          .flags = call.number == SYS_pwritev2 ? static_cast<uint32_t>(call.arguments[5]) : 0,
          .is_32_bit = call.is_32_bit};
}

std::vector<Transfer> read_aio_writes(const SystemCall& call) {
  std::vector<Transfer> transfers;
  for (const uint64_t address : read_words(call.thread_id, call.is_32_bit, call.arguments[2],
                                           std::min(call.arguments[1], kMaxControlBlockCount))) {
    for (const iocb& block : read_array<iocb>(call.thread_id, address, 1)) {
      const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      if (!is_vectored && block.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
      transfers.push_back({.descriptor = block.aio_fildes,
                           .address = block.aio_buf,
                           .count = block.aio_nbytes,
                           .is_vectored = is_vectored,
                           .offset = static_cast<uint64_t>(block.aio_offset),
                           .flags = static_cast<uint32_t>(block.aio_rw_flags),
                           .is_32_bit = call.is_32_bit,
                           .is_being_submitted = true});
    }
  }
  return transfers;
}

std::vector<Transfer> read_ring_transfers(pid_t thread_id, TransferDirection direction) {
  const auto [vectored_opcode, plain_opcode, fixed_opcode] =
      direction == TransferDirection::kRead
          ? std::array{IORING_OP_READV, IORING_OP_READ, IORING_OP_READ_FIXED}
          : std::array{IORING_OP_WRITEV, IORING_OP_WRITE, IORING_OP_WRITE_FIXED};
  std::vector<Transfer> transfers;
  const bool is_32_bit = is_32_bit_program(thread_id);
  visit_submission_entries(thread_id, [&](const io_uring_sqe& entry, uint32_t index,
                                          const RingState& ring) {
    const bool is_vectored = entry.opcode == vectored_opcode;
    if (!is_vectored && entry.opcode != plain_opcode && entry.opcode != fixed_opcode) return;
    const uint64_t age = (ring.consumed_count - 1 - index) % ring.entry_count;
    transfers.push_back({.address = entry.addr,
                         .count = entry.len,
                         .is_vectored = is_vectored,
                         .offset = entry.off,
                         .flags = static_cast<uint32_t>(entry.rw_flags),
                         .is_32_bit = is_32_bit,
                         .age = ring.is_idle ? age + UINT32_MAX : age,
                         .is_in_drained_ring = ring.is_drained,
                         .is_being_submitted = (index - ring.consumed_count) % ring.entry_count <
                                               ring.submitted_count - ring.consumed_count});
    if ((entry.flags & IOSQE_FIXED_FILE) == 0) transfers.back().descriptor = entry.fd;
  });
  return transfers;
}

bool has_asynchronous_queue(pid_t thread_id) {
  return std::ranges::any_of(read_shared_mappings(thread_id), [](const SharedMapping& mapping) {
    return mapping.path.starts_with(kAioMappingPrefix) || mapping.path == kRingMappingName;
  });
}

bool has_aio_context(pid_t thread_id) {
  return std::ranges::any_of(read_shared_mappings(thread_id), [](const SharedMapping& mapping) {
    return mapping.path.starts_with(kAioMappingPrefix);
  });
}

bool may_have_unfinished_ring_entry(pid_t thread_id) {
  bool has_mapped_ring = false;
  for (const SharedMapping& mapping : read_shared_mappings(thread_id)) {
    if (mapping.path != kRingMappingName || mapping.file_offset != IORING_OFF_SQ_RING) continue;
    if (!read_ring_state(thread_id, mapping.begin).is_idle) return true;
    has_mapped_ring = true;
  }
  // IORING_SETUP_NO_MMAP.
  return !has_mapped_ring && !list_descriptors(thread_id, kRingMappingName).empty();
}

void filter_by_inode(pid_t thread_id, InodeId inode_id, std::vector<Transfer>& transfers) {
  std::map<uint32_t, InodeId> inode_ids;
  std::erase_if(transfers, [&](const Transfer& transfer) {
    if (!transfer.descriptor) return false;
    const auto [entry, is_new] = inode_ids.try_emplace(*transfer.descriptor);
    if (is_new) entry->second = read_descriptor_state(thread_id, entry->first).inode_id;
    return entry->second != inode_id;
  });
}

std::vector<iovec> read_buffer_list(pid_t thread_id, const Transfer& transfer) {
  if (!transfer.is_vectored) return {{std::bit_cast<void*>(transfer.address), transfer.count}};
  const std::vector<uint64_t> words =
      read_words(thread_id, transfer.is_32_bit, transfer.address,
                 2 * std::min<uint64_t>(transfer.count, UIO_MAXIOV));
  std::vector<iovec> buffers;
  for (size_t i = 0; i + 1 < words.size(); i += 2) {
    buffers.push_back({std::bit_cast<void*>(words[i]), words[i + 1]});
  }
  return buffers;
}

}  // namespace quorumfs
