#include "fuse/pages/page_writer.h"

#include <span>

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "common/stripe_geometry.h"
#include "fuse/writes/write_sizer.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/file_extent.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// Bounds the repetitions while other clients keep rewriting a range with the same bytes.
constexpr int kMaxMismatchCount = 100;
constexpr size_t kMaxPageCopyBytes = 256 << 20;

// Replaces the bytes of `data` that equal `original` by those of `stored`, which can be shorter.
// Returns false if a changed byte has another new value in `stored`, or none.
bool merge_bytes(std::span<char> data, std::string_view original, std::string_view stored) {
  for (size_t index = 0; index < data.size(); ++index) {
    if (data[index] == original[index]) {
      if (index < stored.size()) data[index] = stored[index];
    } else if (index >= stored.size() ||
               (stored[index] != original[index] && stored[index] != data[index])) {
      return false;
    }
  }
  return true;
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
    : client_(client),
      options_(options),
      in_flight_bytes_(kMaxStripeLength),
      page_copies_(kMaxPageCopyBytes / getpagesize()) {}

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
  for (const Range range : request.conflicts) target.pages.remove_contents(range);
  if (request.conflicts.empty()) co_return Result<void>{};
  co_return make_error(ErrorCode::kConflict,
                       "another client has changed mapped pages, so the stores to {} bytes from "
                       "offset={} are discarded",
                       request.conflicts.get_total_length(), request.conflicts.begin()->begin);
}

PageWriter::Comparison PageWriter::compare_pages(const Request& request, Range range,
                                                 std::string_view stored) const {
  const Target& target = request.target;
  const uint64_t stored_offset = get_page_begin(range.begin);
  const uint64_t stored_end = stored_offset + stored.size();
  const auto get_stored_bytes = [&](Range part) {
    return stored.substr(std::min(part.begin, stored_end) - stored_offset, part.get_length());
  };
  Comparison result{.page_data = std::string(request.get_data(range).get_view())};
  for (const Range part : target.pages.find_zeroable_bytes(range)) {
    for (uint64_t offset = part.begin; offset < std::min(part.end, stored_end); ++offset) {
      char& value = result.page_data[offset - range.begin];
      if (value == '\0') value = stored[offset - stored_offset];
    }
  }
  result.merged_data = result.page_data;
  for (uint64_t page = stored_offset; page < range.end; page += getpagesize()) {
    const Range piece{std::max(page, range.begin), std::min(page + getpagesize(), range.end)};
    const std::span<char> data(&result.merged_data[piece.begin - range.begin], piece.get_length());
    // Another client can have written the same data.
    if (get_stored_bytes(piece) == std::string_view(data.data(), data.size()) ||
        target.pages.is_unchanged(piece, get_stored_bytes({page, page + getpagesize()}))) {
      continue;
    }
    const std::optional<std::string> original =
        target.pages.find_contents(page, page_copies_.find_page(target.handle, page));
    if (!target.verify_store_order || !original ||
        !merge_bytes(data, original->substr(piece.begin - page), get_stored_bytes(piece))) {
      result.conflicts.add(piece);
      if (target.verify_store_order && !original) result.uncopied_pieces.add(piece);
      continue;
    }
    result.merged_pieces.add(piece);
    result.truncated_ranges.add({std::clamp(stored_end, piece.begin, piece.end), piece.end});
  }
  return result;
}

Task<Result<void>> PageWriter::fetch_page_copies(const Target& target, Range range) {
  const Range pages{get_page_begin(range.begin), get_page_begin(range.end - 1) + getpagesize()};
  const Result<Buffer> data =
      co_await client_.read_extents(target.pages.list_extents(pages), pages);
  if (data) page_copies_.add_pages(target.handle, pages.begin, data->get_view());
  // Data that reclamation has discarded from a live segment is unavailable for ever.
  if (data || has_error(data, ErrorCode::kSegmentReclaimed) ||
      has_error(data, ErrorCode::kUnavailable))
    co_return Result<void>{};
  co_return Failure(data.error());
}

Task<Result<void>> PageWriter::write_part(Request& request, Range part) {
  RangeSet remaining_ranges(part);
  for (int mismatch_count = 0; !remaining_ranges.empty() && mismatch_count < kMaxMismatchCount;) {
    const Result<void> result = co_await retry_operation(
        client_.get_runtime(), [&] { return attempt_write(request, remaining_ranges); },
        [&](const Error& error) {
          return is_transient_error(error) && !request.has_unsettled_commit &&
                 !has_expired(request);
        });
    if (!result && !has_error(result, ErrorCode::kWouldBlock)) co_return result;
    if (!result) ++mismatch_count;
  }
  request.conflicts.add(remaining_ranges);
  co_return Result<void>{};
}

Task<Result<void>> PageWriter::attempt_write(Request& request, RangeSet& remaining_ranges) {
  const PartitionId partition_id = request.get_partition_id();
  const uint64_t length = remaining_ranges.begin()->get_length();
  const std::optional<Semaphore::Permit> partition_permit =
      co_await partition_bytes_.try_emplace(partition_id, kMaxStripeLength)
          .first->second.acquire(length);
  std::optional<Semaphore::Permit> permit = co_await in_flight_bytes_.acquire(length);
  if (has_expired(request)) co_return Failure(first_failures_.at(partition_id).first);
  const TimePoint start_time = client_.get_runtime().get_time();
  // An attempt that takes longer waits for its partition, and must not block the others.
  Callback release_permit([&] { permit.reset(); });
  client_.get_runtime().schedule_at(release_permit, start_time + 2 * client_.get_write_timeout());
  const Result<void> result = co_await compare_and_write(request, remaining_ranges);
  if (result) {
    first_failures_.clear();
  } else if (is_transient_error(result.error())) {
    first_failures_.try_emplace(partition_id, result.error(), start_time);
  }
  co_return result;
}

Task<Result<void>> PageWriter::compare_and_write(Request& request, RangeSet& remaining_ranges) {
  const Target& target = request.target;
  const Range compared_range = *remaining_ranges.begin();
  const uint64_t read_offset = get_page_begin(compared_range.begin);
  const uint64_t read_length = get_page_begin(compared_range.end - 1) + getpagesize() - read_offset;
  std::vector<FileExtent> extents;
  QFS_CO_ASSIGN_OR_RETURN(const Buffer stored,
                          co_await client_.read_file(target.handle, read_offset, read_length,
                                                     &extents, /*reads_ahead=*/false));
  Comparison comparison = compare_pages(request, compared_range, stored.get_view());
  if (!comparison.uncopied_pieces.empty()) {
    for (const Range range : comparison.uncopied_pieces)
      QFS_CO_RETURN_IF_ERROR(co_await fetch_page_copies(target, range));
    comparison = compare_pages(request, compared_range, stored.get_view());
  }
  if (!comparison.merged_pieces.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const bool may_merge, co_await target.verify_store_order());
    if (!may_merge) comparison.conflicts.add(comparison.merged_pieces);
  }
  request.conflicts.add(comparison.conflicts);
  remaining_ranges.remove(comparison.conflicts);
  remaining_ranges.remove(comparison.truncated_ranges);
  for (Range range : remaining_ranges.get_intersection(compared_range)) {
    if (target.verify_locks) QFS_CO_RETURN_IF_ERROR(co_await target.verify_locks());
    const std::vector<FileExtent> expected_extents = slice_extents(extents, range);
    std::vector<FileExtent> written_extents;
    const WriteOptions options{.expected_extents = &expected_extents,
                               .settlement_deadline = get_retry_deadline(request),
                               .written_extents = &written_extents};
    const auto get_slice = [&](std::string_view data) {
      return data.substr(range.begin - compared_range.begin, range.get_length());
    };
    const Buffer data = Buffer::copy_from(get_slice(comparison.merged_data));
    const Result<WriteResult> result =
        co_await client_.write_file(target.handle, range.begin, data, options);
    request.has_unsettled_commit |= has_error(result, ErrorCode::kOutcomeUnknown);
    QFS_CO_RETURN_IF_ERROR(result);
    target.pages.record_page_write(range.begin, get_slice(comparison.page_data));
    target.pages.record_extents(range, written_extents);
    page_copies_.add_pages(target.handle, range.begin, get_slice(comparison.page_data));
    remaining_ranges.remove(range);
  }
  co_return Result<void>{};
}

Deadline PageWriter::get_retry_deadline(const Request& request) const {
  const auto failure = first_failures_.find(request.get_partition_id());
  return options_.get_retry_deadline(failure == first_failures_.end()
                                         ? client_.get_runtime().get_time()
                                         : std::max(request.arrival_time, failure->second.second));
}

bool PageWriter::has_expired(const Request& request) const {
  return client_.get_runtime().get_time() >= get_retry_deadline(request);
}

}  // namespace quorumfs
