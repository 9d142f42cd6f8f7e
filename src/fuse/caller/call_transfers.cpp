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

std::vector<io_uring_sqe> read_submission_entries(pid_t thread_id) {
  std::vector<io_uring_sqe> entries;
  for (const SharedMapping& mapping : read_shared_mappings(thread_id)) {
    if (mapping.path != kRingMappingName || mapping.file_offset != IORING_OFF_SQES) continue;
    std::ranges::copy(
        read_array<io_uring_sqe>(thread_id, mapping.begin,
                                 (mapping.end - mapping.begin) / sizeof(io_uring_sqe)),
        std::back_inserter(entries));
  }
  return entries;
}

// Returns whether the ring at `address` has posted as many completions as it has consumed entries.
bool is_ring_idle(pid_t thread_id, uint64_t address) {
  // The offsets of these counters are the same in every ring of a kernel.
  static const std::optional<io_uring_params> layout = [] {
    io_uring_params parameters{};
    const Descriptor ring(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
    return ring.get_number() >= 0 ? std::optional(parameters) : std::nullopt;
  }();
  if (!layout) return false;
  const auto completion_count = read_array<uint32_t>(thread_id, address + layout->cq_off.tail, 1);
  return !completion_count.empty() &&
         completion_count == read_array<uint32_t>(thread_id, address + layout->sq_off.head, 1);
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
                           .is_32_bit = call.is_32_bit});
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
  for (const io_uring_sqe& entry : read_submission_entries(thread_id)) {
    const bool is_vectored = entry.opcode == vectored_opcode;
    if (!is_vectored && entry.opcode != plain_opcode && entry.opcode != fixed_opcode) continue;
    transfers.push_back({.address = entry.addr,
                         .count = entry.len,
                         .is_vectored = is_vectored,
                         .offset = entry.off,
                         .flags = static_cast<uint32_t>(entry.rw_flags),
                         .is_32_bit = is_32_bit});
    if ((entry.flags & IOSQE_FIXED_FILE) == 0) transfers.back().descriptor = entry.fd;
  }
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
    if (!is_ring_idle(thread_id, mapping.begin)) return true;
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
