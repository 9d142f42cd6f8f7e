#include "fuse/pages/page_writer.h"

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/writes/write_sizer.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {

PageWriter::PageWriter(Client& client, const MountOptions& options)
    : client_(client), options_(options), in_flight_bytes_(kMaxStripeLength) {}

Task<Result<void>> PageWriter::write_pages(FileHandle handle, uint64_t offset, Buffer data,
                                           std::optional<uint32_t> process_session_id) {
  constexpr size_t kPartLength = WriteSizer::kMinPartLength;
  const size_t part_count = (data.size() + kPartLength - 1) / kPartLength;
  co_return co_await run_until_error(part_count, part_count, [&](size_t index) {
    const size_t begin = index * kPartLength;
    return write_part(handle, offset + begin,
                      data.get_slice(begin, std::min(data.size() - begin, size_t{kPartLength})),
                      process_session_id);
  });
}

Task<Result<void>> PageWriter::write_part(FileHandle handle, uint64_t offset, Buffer data,
                                          std::optional<uint32_t> process_session_id) {
  Runtime& runtime = client_.get_runtime();
  const TimePoint arrival_time = runtime.get_time();
  // The kernel may write a page any number of times, so an unknown outcome is repeated too.
  co_return co_await retry_operation(
      runtime,
      [&] { return attempt_write(handle, offset, data, arrival_time, process_session_id); },
      [&](const Error& error) { return is_transient_error(error) && !has_expired(arrival_time); });
}

Task<Result<void>> PageWriter::attempt_write(FileHandle handle, uint64_t offset, Buffer data,
                                             TimePoint arrival_time,
                                             std::optional<uint32_t> process_session_id) {
  const std::optional<Semaphore::Permit> permit = co_await in_flight_bytes_.acquire(data.size());
  if (first_failure_ && has_expired(arrival_time)) co_return Failure(first_failure_->first);
  Result<WriteResult> result;
  if (process_session_id) {
    const Result<void> verified =
        co_await verify_session_locks(client_, *process_session_id, handle.inode_id);
    if (!verified) result = Failure(verified.error());
  }
  if (result) result = co_await client_.write_file(handle, offset, std::move(data));
  if (result) {
    first_failure_.reset();
    co_return Result<void>{};
  }
  if (!first_failure_ && is_transient_error(result.error())) {
    first_failure_.emplace(result.error(), client_.get_runtime().get_time());
  }
  co_return Failure(std::move(result.error()));
}

bool PageWriter::has_expired(TimePoint arrival_time) const {
  return first_failure_ &&
         client_.get_runtime().get_time() >=
             options_.get_retry_deadline(std::max(arrival_time, first_failure_->second));
}

}  // namespace quorumfs
