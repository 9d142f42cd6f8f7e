#include "fuse/pages/page_writer.h"

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "fuse/caller/caller_locks.h"
#include "fuse/writes/write_sizer.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/file_extent.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// Bounds the repetitions while other clients keep rewriting a range with the same bytes.
constexpr int kMaxMismatchCount = 100;

// Returns the parts of `range`, by page, that another client has changed. `data` is to be written
// there, and `stored` is the cluster's data from the start of its first page.
RangeSet find_conflicts(const SharedPages& pages, Range range, std::string_view data,
                        std::string_view stored) {
  RangeSet conflicts;
  for (uint64_t page = get_page_begin(range.begin); page < range.end; page += getpagesize()) {
    const Range piece{std::max(page, range.begin), std::min(page + getpagesize(), range.end)};
    const std::string_view stored_page = stored.substr(0, getpagesize());
    stored.remove_prefix(stored_page.size());
    // An attempt with an unknown outcome can have stored the data.
    const bool is_stored = page + stored_page.size() >= piece.end &&
                           stored_page.substr(piece.begin - page, piece.get_length()) ==
                               data.substr(piece.begin - range.begin, piece.get_length());
    if (!is_stored && !pages.is_unchanged(piece, stored_page)) conflicts.add(piece);
  }
  return conflicts;
}

// Returns the parts of `extents` in `range`, which it shortens if they are too many for one commit.
std::vector<FileExtent> slice_extents(const std::vector<FileExtent>& extents, Range& range) {
  std::vector<FileExtent> slices;
  for (const FileExtent& extent : extents) {
    const FileExtent slice = extent.get_slice(range);
    if (slice.length > 0) slices.push_back(slice);
  }
  if (slices.size() <= kMaxExtentPageLength) return slices;
  const uint64_t end = slices[kMaxExtentPageLength].file_offset;
  range.end = get_page_begin(end) > range.begin ? get_page_begin(end) : end;
  return slice_extents(slices, range);
}

}  // namespace

PageWriter::PageWriter(Client& client, const MountOptions& options)
    : client_(client), options_(options), in_flight_bytes_(kMaxStripeLength) {}

Task<Result<void>> PageWriter::write_pages(Target target, uint64_t offset, Buffer data) {
  constexpr size_t kPartLength = WriteSizer::kMinPartLength;
  const SharedPages::CopyPin pin(target.pages, {offset, offset + data.size()});
  Request request{target, offset, data, client_.get_runtime().get_time()};
  for (const Range range : target.pages.list_ranges_to_write(offset, data.get_view())) {
    const size_t part_count = (range.get_length() + kPartLength - 1) / kPartLength;
    const auto get_part_begin = [&](size_t index) {
      if (index == part_count) return range.end;
      return std::max(range.begin, get_page_begin(range.begin + index * kPartLength));
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_until_error(part_count, part_count, [&](size_t index) {
      return write_part(request, {get_part_begin(index), get_part_begin(index + 1)});
    }));
  }
  if (request.conflicts.empty()) co_return Result<void>{};
  co_return make_error(ErrorCode::kConflict,
                       "another client has changed mapped pages, so the stores to {} bytes from "
                       "offset={} are discarded",
                       request.conflicts.get_total_length(), request.conflicts.begin()->begin);
}

Task<Result<void>> PageWriter::write_part(Request& request, Range part) {
  RangeSet remaining_ranges(part);
  for (int mismatch_count = 0; !remaining_ranges.empty() && mismatch_count < kMaxMismatchCount;) {
    const Result<void> result = co_await retry_operation(
        client_.get_runtime(), [&] { return attempt_write(request, remaining_ranges); },
        [&](const Error& error) {
          return is_transient_error(error) && !has_expired(request.arrival_time);
        });
    if (!result && !has_error(result, ErrorCode::kWouldBlock)) co_return result;
    if (!result) ++mismatch_count;
  }
  request.conflicts.add(remaining_ranges);
  co_return Result<void>{};
}

Task<Result<void>> PageWriter::attempt_write(Request& request, RangeSet& remaining_ranges) {
  const std::optional<Semaphore::Permit> permit =
      co_await in_flight_bytes_.acquire(remaining_ranges.begin()->get_length());
  if (first_failure_ && has_expired(request.arrival_time)) co_return Failure(first_failure_->first);
  const TimePoint start_time = client_.get_runtime().get_time();
  const Result<void> result = co_await compare_and_write(request, remaining_ranges);
  if (result) {
    first_failure_.reset();
  } else if (!first_failure_ && is_transient_error(result.error())) {
    first_failure_.emplace(result.error(), start_time);
  }
  co_return result;
}

Task<Result<void>> PageWriter::compare_and_write(Request& request, RangeSet& remaining_ranges) {
  const Target& target = request.target;
  const Range compared_range = *remaining_ranges.begin();
  const uint64_t read_offset = get_page_begin(compared_range.begin);
  const uint64_t read_length = get_page_begin(compared_range.end - 1) + getpagesize() - read_offset;
  std::vector<FileExtent> extents;
  QFS_CO_ASSIGN_OR_RETURN(
      const Buffer stored,
      co_await client_.read_file(target.handle, read_offset, read_length, &extents));
  const RangeSet conflicts = find_conflicts(
      target.pages, compared_range, request.get_data(compared_range).get_view(), stored.get_view());
  request.conflicts.add(conflicts);
  remaining_ranges.remove(conflicts);
  for (Range range : remaining_ranges.get_intersection(compared_range)) {
    if (target.process_session_id) {
      QFS_CO_RETURN_IF_ERROR(co_await verify_session_locks(client_, *target.process_session_id,
                                                           target.handle.inode_id));
    }
    const std::vector<FileExtent> expected_extents = slice_extents(extents, range);
    const WriteOptions options{.expected_extents = &expected_extents};
    const Buffer data = request.get_data(range);
    QFS_CO_RETURN_IF_ERROR(co_await client_.write_file(target.handle, range.begin, data, options));
    target.pages.record_page_write(range.begin, data.get_view());
    remaining_ranges.remove(range);
  }
  co_return Result<void>{};
}

bool PageWriter::has_expired(TimePoint arrival_time) const {
  return first_failure_ &&
         client_.get_runtime().get_time() >=
             options_.get_retry_deadline(std::max(arrival_time, first_failure_->second));
}

}  // namespace quorumfs
