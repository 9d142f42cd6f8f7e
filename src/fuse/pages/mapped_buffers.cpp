#include "fuse/pages/mapped_buffers.h"

#include "fuse/caller/call_transfers.h"
#include "fuse/caller/mapping_query.h"
#include "fuse/caller/thread_files.h"

namespace quorumfs {
namespace {

// A page that differs this often is being changed by another thread.
constexpr int kMaxCopyAttemptCount = 100;

// Data for an address of the caller, within one page.
struct PageCopy {
  uint64_t address = 0;
  std::string_view data;
};

// `data` belongs at `position` of the concatenated `buffers`.
std::vector<PageCopy> list_page_copies(const std::vector<SharedMapping>& mappings,
                                       const std::vector<iovec>& buffers, uint64_t position,
                                       std::string_view data) {
  const uint64_t page_size = getpagesize();
  std::vector<PageCopy> copies;
  for (const iovec& buffer : slice_buffers(buffers, position, data.size())) {
    const auto buffer_begin = std::bit_cast<uint64_t>(buffer.iov_base);
    for (const SharedMapping& mapping : mappings) {
      const uint64_t end = std::min(buffer_begin + buffer.iov_len, mapping.end);
      for (uint64_t address = std::max(buffer_begin, mapping.begin); address < end;) {
        const uint64_t length = std::min(end - address, page_size - address % page_size);
        copies.push_back({address, data.substr(address - buffer_begin, length)});
        address += length;
      }
    }
    data.remove_prefix(buffer.iov_len);
  }
  return copies;
}

// This write pins its page too, so only reading it back shows that the file has the data.
Result<void> copy_and_verify_page(const Descriptor& memory, const PageCopy& copy) {
  std::string stored(copy.data.size(), '\0');
  for (int attempt = 0; attempt < kMaxCopyAttemptCount; ++attempt) {
    if (pwrite(memory.get_number(), copy.data.data(), copy.data.size(), copy.address) < 0 ||
        pread(memory.get_number(), stored.data(), stored.size(), copy.address) < 0) {
      return make_error(ErrorCode::kUnavailable,
                        "the page of a read's buffer at address={:#x} cannot be faulted in",
                        copy.address);
    }
    if (stored == copy.data) break;
  }
  return {};
}

Result<void> copy_to_call_buffers(const SystemCall& call, dev_t device_number,
                                  const TransferRequest& read,
                                  const std::weak_ptr<void>& pending_request) {
  const std::vector<SharedMapping> mappings = read_shared_mappings(call.thread_id);
  if (mappings.empty()) return {};
  const Transfer transfer = get_synchronous_transfer(call);
  const DescriptorState descriptor = read_descriptor_state(call.thread_id, call.arguments[0]);
  const uint64_t call_offset =
      transfer.offset == Transfer::kFileOffset ? descriptor.offset : transfer.offset;
  if (descriptor.inode_id != read.inode_id || read.offset < call_offset) return {};
  const std::vector<PageCopy> copies =
      list_page_copies(mappings, read_buffer_list(call.thread_id, transfer),
                       read.offset - call_offset, read.data.get_view());
  if (copies.empty() || is_on_other_device(call.thread_id, call.arguments[0], device_number))
    return {};
  // Once the request is aborted, the thread id can name another program. This file keeps the
  // address space from the time of its open, unlike process_vm_writev(2).
  const Result<Descriptor> memory = open_thread_file(call.thread_id, "mem", O_RDWR);
  for (const PageCopy& copy : copies) {
    if (!memory || pending_request.expired()) break;
    QFS_RETURN_IF_ERROR(copy_and_verify_page(*memory, copy));
  }
  return {};
}

}  // namespace

MappedBufferWriter::MappedBufferWriter(ThreadStates& threads, pid_t thread_id)
    : threads_(threads), thread_id_(thread_id), thread_(threads[thread_id].lock()) {
  if (!thread_) threads[thread_id] = thread_ = std::make_shared<ThreadState>();
  request_number_ = ++thread_->request_count;
}

MappedBufferWriter::~MappedBufferWriter() {
  if (thread_.use_count() == 1) threads_.erase(thread_id_);
}

Task<void> MappedBufferWriter::wait_for_earlier_copy() {
  const std::optional<Semaphore::Permit> permit = co_await thread_->copy_lock.acquire();
}

Task<Result<void>> MappedBufferWriter::copy_data(CallerInspector& inspector, dev_t device_number,
                                                 TransferRequest read) {
  const SystemCall call = co_await inspector.read_system_call(thread_id_);
  const std::optional<Semaphore::Permit> permit = co_await thread_->copy_lock.acquire();
  if (!call.is_synchronous_read() || request_number_ != thread_->request_count)
    co_return Result<void>{};
  const auto pending_request = std::make_shared<bool>();
  const auto copy_to_buffers = [call, device_number, read,
                                request = std::weak_ptr<void>(pending_request)] {
    return copy_to_call_buffers(call, device_number, read, request);
  };
  co_return co_await inspector.run_memory_reader(copy_to_buffers);
}

}  // namespace quorumfs
