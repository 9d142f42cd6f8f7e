#include "fuse/operations/direct_read.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace quorumfs {
namespace {

constexpr size_t kMaxShortReadCount = 4096;

bool may_be_asynchronous(const SystemCall& call, const TransferRequest& read) {
  if (call.number == SYS_io_submit || call.is_running_io_uring()) return true;
  // A submitter that does not wait can be in any later call. These read into the kernel's buffers.
  constexpr std::array kKernelReadingCalls{SYS_execve, SYS_execveat, SYS_sendfile, SYS_splice,
                                           SYS_copy_file_range};
  // It can also wait in a read(2) that is too short for this request, such as that of an eventfd.
  const bool is_shorter_read = call.number == SYS_read && call.arguments[2] < read.read_length;
  return takes_asynchronous_path(read) && (!call.is_synchronous_read() || is_shorter_read) &&
         std::ranges::count(kKernelReadingCalls, call.number) == 0;
}

Task<Result<ReadingCall>> inspect_reader(MountContext& context, pid_t thread_id,
                                         TransferRequest read) {
  CallerInspector& inspector = context.caller_inspector;
  ReadingCall reader;
  if (context.session.allows_shared_mappings()) {
    reader = co_await inspector.inspect_reading_call(thread_id);
  } else {
    reader.call = co_await inspector.read_system_call(thread_id);
  }
  if (may_be_asynchronous(reader.call, read))
    context.reads.last_asynchronous_time = context.get_time();
  QFS_CO_RETURN_IF_ERROR(co_await check_read_offset(inspector, reader.call, read));
  co_return reader;
}

// io_uring continues a short read whose thread has waited for it. Data for the rest would be from a
// later version of the file. After an error, that call returns the short count.
Result<void> check_short_read(MountContext& context, const SystemCall& call,
                              const TransferRequest& read) {
  if (!call.is_running_io_uring() || takes_asynchronous_path(read)) return {};
  auto& remainders = context.reads.short_remainders;
  const auto remainder = remainders.extract(call.thread_id);
  if (read.data.empty()) return {};
  if (remainder && remainder.mapped() == std::tuple(read.inode_id, read.offset, read.read_length))
    return make_error(ErrorCode::kInterrupted, "the file has grown during the read");
  if (read.data.size() == read.read_length) return {};
  if (remainders.size() >= kMaxShortReadCount) remainders.erase(remainders.begin());
  remainders[call.thread_id] = {read.inode_id, read.get_end_offset(),
                                read.read_length - read.data.size()};
  return {};
}

}  // namespace

bool needs_serial_requests(const MountContext& context, int open_flags) {
  return (open_flags & O_DIRECT) != 0 && context.session.allows_shared_mappings();
}

KernelRequest::Handler reply_to_direct_read(KernelRequest& request, TransferRequest read,
                                            Task<Result<Buffer>> fetch) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  MappedBufferWriter buffer_writer(context.reads.thread_states, thread_id);
  co_await buffer_writer.wait_for_earlier_copy();
  read.uses_async_dio = context.session.uses_async_dio();
  std::optional<Result<ReadingCall>> inspection;
  TaskScope scope(Runtime::get_current());
  scope.spawn(detail::store_result(inspect_reader(context, thread_id, read), inspection));
  QFS_CO_ASSIGN_OR_RETURN(read.data, co_await fetch);
  co_await scope.join();
  QFS_CO_ASSIGN_OR_RETURN(const ReadingCall reader, inspection.value_or(ReadingCall{}));
  QFS_CO_RETURN_IF_ERROR(check_short_read(context, reader.call, read));
  if (reader.may_have_mapped_buffer && !read.data.empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await buffer_writer.copy_data(
        context.caller_inspector, context.session.get_identity().device_number, read));
  }
  request.prepare_read_reply();
  context.session.reply_with_data(request.get_raw_request(), std::move(read.data));
  co_return Result<void>{};
}

}  // namespace quorumfs
