#include "fuse/page_writer.h"

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// A request of the kernel holds at most one stripe.
PageWriter::PageWriter(Client& client, const MountOptions& options)
    : client_(client), options_(options), in_flight_bytes_(kMaxStripeLength) {}

Task<Result<WriteResult>> PageWriter::write_pages(FileHandle handle, uint64_t offset, Buffer data) {
  Runtime& runtime = client_.get_runtime();
  const TimePoint arrival_time = runtime.get_time();
  // The kernel may write a page any number of times, so an unknown outcome is repeated too.
  co_return co_await retry_operation(
      runtime, [&] { return attempt_write(handle, offset, data, arrival_time); },
      [&](const Error& error) { return is_transient_error(error) && !has_expired(arrival_time); });
}

Task<Result<WriteResult>> PageWriter::attempt_write(FileHandle handle, uint64_t offset, Buffer data,
                                                    TimePoint arrival_time) {
  const std::optional<Semaphore::Permit> permit = co_await in_flight_bytes_.acquire(data.size());
  if (first_failure_ && has_expired(arrival_time)) co_return Failure(first_failure_->first);
  Result<WriteResult> result = co_await client_.write_file(handle, offset, std::move(data));
  if (result) {
    first_failure_.reset();
  } else if (!first_failure_ && is_transient_error(result.error())) {
    first_failure_.emplace(result.error(), client_.get_runtime().get_time());
  }
  co_return result;
}

bool PageWriter::has_expired(TimePoint arrival_time) const {
  return first_failure_ &&
         client_.get_runtime().get_time() >=
             options_.get_retry_deadline(std::max(arrival_time, first_failure_->second));
}

}  // namespace quorumfs
