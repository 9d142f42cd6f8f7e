#include "fuse/page_writer.h"

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "fuse/caller_locks.h"
#include "fuse/write_sizer.h"
#include "io/concurrent_loop.h"

namespace quorumfs {

PageWriter::PageWriter(Client& client, const MountOptions& options)
    : client_(client), options_(options), in_flight_bytes_(kMaxStripeLength) {}

Task<Result<void>> PageWriter::write_pages(FileHandle handle, uint64_t offset, Buffer data,
                                           std::optional<uint32_t> process_session_id,
                                           std::vector<bool> unchanged_mask) {
  constexpr size_t kPartLength = WriteSizer::kMinPartLength;
  const size_t part_count = (data.size() + kPartLength - 1) / kPartLength;
  co_return co_await run_until_error(part_count, part_count, [&](size_t index) {
    const size_t begin = index * kPartLength;
    const size_t length = std::min(data.size() - begin, size_t{kPartLength});
    Part part{handle, offset + begin, data.get_slice(begin, length), process_session_id};
    if (!unchanged_mask.empty()) {
      part.unchanged_mask.assign(unchanged_mask.begin() + begin,
                                 unchanged_mask.begin() + begin + length);
    }
    return write_part(std::move(part));
  });
}

Task<Result<void>> PageWriter::write_part(Part part) {
  Runtime& runtime = client_.get_runtime();
  const TimePoint arrival_time = runtime.get_time();
  // The kernel may write a page any number of times, so an unknown outcome is repeated too.
  co_return co_await retry_operation(
      runtime, [&] { return attempt_write(part, arrival_time); },
      [&](const Error& error) { return is_transient_error(error) && !has_expired(arrival_time); });
}

Task<Result<WriteResult>> PageWriter::merge_and_write(const Part& part) {
  Buffer data = part.data;
  if (!part.unchanged_mask.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const Buffer current_data,
                            co_await client_.read_file(part.handle, part.offset, data.size()));
    data = Buffer::copy_from(data.get_view());
    for (size_t i = 0; i < current_data.size(); ++i) {
      if (part.unchanged_mask[i]) data.get_mutable_data()[i] = current_data.data()[i];
    }
  }
  if (part.process_session_id) {
    QFS_CO_RETURN_IF_ERROR(
        co_await verify_session_locks(client_, *part.process_session_id, part.handle.inode_id));
  }
  co_return co_await client_.write_file(part.handle, part.offset, std::move(data));
}

Task<Result<void>> PageWriter::attempt_write(const Part& part, TimePoint arrival_time) {
  // This also bounds the number of tiny writes in flight.
  constexpr size_t kMinPermitBytes = 16 << 10;
  const std::optional<Semaphore::Permit> permit =
      co_await in_flight_bytes_.acquire(std::max(part.data.size(), kMinPermitBytes));
  if (first_failure_ && has_expired(arrival_time)) co_return Failure(first_failure_->first);
  Result<WriteResult> result = co_await merge_and_write(part);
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
