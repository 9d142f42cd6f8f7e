#include "fuse/operations/direct_read.h"

#include <fcntl.h>

namespace quorumfs {
namespace {

// Returns whether the data needs MappedBufferWriter::copy_data().
Task<Result<bool>> inspect_reader(MountContext& context, pid_t thread_id, TransferRequest read) {
  CallerInspector& inspector = context.caller_inspector;
  ReadingCall reader;
  if (context.session.allows_shared_mappings()) {
    reader = co_await inspector.inspect_reading_call(thread_id);
  } else if (takes_asynchronous_path(read)) {
    reader.call = co_await inspector.read_system_call(thread_id);
  }
  QFS_CO_RETURN_IF_ERROR(co_await check_read_offset(inspector, reader.call, read));
  co_return reader.may_have_mapped_buffer;
}

}  // namespace

bool needs_serial_requests(const MountContext& context, int open_flags) {
  return (open_flags & O_DIRECT) != 0 && context.session.allows_shared_mappings();
}

KernelRequest::Handler reply_to_direct_read(KernelRequest& request, TransferRequest read,
                                            Task<Result<Buffer>> fetch) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_caller().pid;
  MappedBufferWriter buffer_writer(context.reading_threads, thread_id);
  co_await buffer_writer.wait_for_earlier_copy();
  std::optional<Result<bool>> inspection;
  TaskScope scope(Runtime::get_current());
  scope.spawn(detail::store_result(inspect_reader(context, thread_id, read), inspection));
  QFS_CO_ASSIGN_OR_RETURN(read.data, co_await fetch);
  co_await scope.join();
  QFS_CO_ASSIGN_OR_RETURN(const bool needs_copy, inspection.value_or(false));
  if (needs_copy && !read.data.empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await buffer_writer.copy_data(
        context.caller_inspector, context.session.get_identity().device_number, read));
  }
  request.prepare_read_reply();
  context.session.reply_with_data(request.get_raw_request(), std::move(read.data));
  co_return Result<void>{};
}

}  // namespace quorumfs
