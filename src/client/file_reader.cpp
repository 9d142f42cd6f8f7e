#include "client/file_reader.h"

#include <absl/container/btree_map.h>

#include "client/attribute_conversion.h"
#include "client/data/read_deadline.h"
#include "client/immutable/final_extent_cache.h"
#include "common/stripe_geometry.h"
#include "protocol/file_extent.h"

namespace quorumfs {
namespace {

constexpr Duration kRestartDelay = 2ms;

// Read-ahead in progress and its result must fit the cache together.
uint64_t get_read_ahead_budget(const ClientOptions& options) {
  return options.data_path.read_cache_bytes / 4;
}

using ExtentsByEnd = absl::btree_map<uint64_t, FileExtent>;

void insert_extent(const FileExtent& extent, ExtentsByEnd& extents) {
  if (extent.length > 0) extents.emplace(extent.get_end(), extent);
}

// Brings the extents of the preceding pages to the version of `page`. Errors: kConflict.
Result<void> apply_extent_update(const proto::ExtentPage& page, ExtentsByEnd& extents) {
  if (!page.has_update()) {
    return make_error(ErrorCode::kConflict, "inode {} was rewritten between two extent pages",
                      page.attributes().inode_id());
  }
  QFS_ASSIGN_OR_RETURN(const RangeSet ranges, RangeSet::from_proto(page.update().ranges()));
  for (const Range range : ranges) {
    for (auto entry = extents.upper_bound(range.begin);
         entry != extents.end() && entry->second.file_offset < range.end;
         entry = extents.upper_bound(range.begin)) {
      const FileExtent extent = extents.extract(entry).mapped();
      insert_extent(extent.get_slice({0, range.begin}), extents);
      insert_extent(extent.get_slice({range.end, UINT64_MAX}), extents);
    }
  }
  for (const proto::Extent& extent : page.update().extents()) {
    insert_extent(FileExtent::from_proto(extent), extents);
  }
  return {};
}

}  // namespace

FileReader::FileReader(Runtime& runtime, MetadataSession& session, DataPath& data_path,
                       FinalExtentCache& final_extents, const ClientOptions& options,
                       SequencePrefetcher::LookupFunction look_up_entry)
    : runtime_(runtime),
      data_path_(data_path),
      final_extents_(final_extents),
      options_(options),
      latency_histogram_(runtime.get_metrics().get_latency_histogram(
          "client_read_seconds", "Duration of successful reads")),
      read_bytes_counter_(
          runtime.get_metrics().get_counter("client_read_bytes_total", "Bytes returned by reads")),
      batcher_(runtime, session),
      planner_(options.max_read_ahead_bytes, get_read_ahead_budget(options)),
      read_ahead_bytes_(get_read_ahead_budget(options)),
      scope_(runtime),
      sequence_prefetcher_(
          runtime, options.max_read_ahead_bytes > 0 ? get_read_ahead_budget(options) : 0,
          std::move(look_up_entry), std::bind_front(&FileReader::prefetch_file, this)) {}

Task<Result<Buffer>> FileReader::read_file(FileHandle handle, uint64_t offset, uint64_t length,
                                           std::vector<FileExtent>* extents, bool reads_ahead) {
  if (length > kMaxWriteLength) {
    co_return make_error(ErrorCode::kTooLarge, "read length {} exceeds the limit of {} bytes",
                         length, kMaxWriteLength);
  }
  offset = std::min(offset, kMaxFileSize);
  const Range range{offset, std::min(offset + length, kMaxFileSize)};
  if (reads_ahead && sequence_prefetcher_.record_read(handle, offset, length)) reads_ahead = false;
  const TimePoint start_time = runtime_.get_time();
  ReadDeadline deadline(start_time, start_time + options_.operation_timeout);
  for (int restart_count = 0;; ++restart_count) {
    const bool may_use_old_extents = restart_count == 0 && final_extents_.has_file(handle);
    Result<Buffer> data =
        co_await read_one_version(handle, range, deadline.get_time(), extents, reads_ahead);
    if (data) {
      latency_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
      read_bytes_counter_.Increment(static_cast<double>(data->size()));
      co_return data;
    }
    final_extents_.erase_file(handle);
    if (!may_use_old_extents && !has_error(data, ErrorCode::kSegmentReclaimed) &&
        !has_error(data, ErrorCode::kConflict)) {
      co_return data;
    }
    // Only the first restart has more time, so that the read ends.
    if (restart_count == 0) deadline.extend_from(data_path_.get_slow_read_progress_time());
    const TimePoint restart_time = runtime_.get_time() + restart_count * kRestartDelay;
    if (restart_time >= deadline.get_time()) {
      co_return make_error(ErrorCode::kUnavailable, "read of inode {} restarted {} times: {}",
                           handle.inode_id, restart_count, data.error().message);
    }
    co_await runtime_.sleep_until(restart_time);
  }
}

Task<Result<MappedRange>> FileReader::map_range(FileHandle handle, Range range, Deadline deadline) {
  if (final_extents_.has_file(handle))
    co_return co_await final_extents_.map_range(handle, range, deadline);
  MappedRange mapped{.range = range};
  std::optional<uint64_t> rewrite_version;
  ExtentsByEnd extents;
  uint64_t next_offset = range.begin;
  do {
    proto::ExtentQuery query;
    query.set_inode_id(handle.inode_id);
    query.set_generation(handle.generation);
    query.set_offset(next_offset);
    query.set_length(mapped.range.end - next_offset);
    if (rewrite_version) {
      query.set_known_rewrite_version(*rewrite_version);
      query.set_known_offset(range.begin);
    }
    QFS_CO_ASSIGN_OR_RETURN(const proto::ExtentPage page,
                            co_await batcher_.fetch_page(std::move(query), deadline));
    if (page.attributes().is_frozen() || page.attributes().is_immutable())
      final_extents_.add_file(to_file_attributes(page.attributes()));
    if (rewrite_version != page.attributes().rewrite_version()) {
      if (rewrite_version) QFS_CO_RETURN_IF_ERROR(apply_extent_update(page, extents));
      rewrite_version = page.attributes().rewrite_version();
      mapped.file_size = page.attributes().size();
      mapped.range.end = std::clamp(mapped.file_size, range.begin, range.end);
    }
    // Later pages do not report the appends beyond this version's size.
    next_offset = std::min(std::max(next_offset, page.end_offset()), mapped.range.end);
    for (const proto::Extent& extent : page.extents()) {
      insert_extent(FileExtent::from_proto(extent).get_slice(mapped.range), extents);
    }
  } while (next_offset < mapped.range.end);
  for (const auto& [end, extent] : extents) extent.copy_to_proto(mapped.extents.emplace_back());
  co_return mapped;
}

Task<Result<Buffer>> FileReader::read_one_version(FileHandle handle, Range range, Deadline deadline,
                                                  std::vector<FileExtent>* extents,
                                                  bool reads_ahead) {
  QFS_CO_ASSIGN_OR_RETURN(MappedRange mapped, co_await map_range(handle, range, deadline));
  if (extents != nullptr) {
    extents->resize(mapped.extents.size());
    std::ranges::transform(mapped.extents, extents->begin(), FileExtent::from_proto);
  }
  if (mapped.range.get_length() == 0) co_return Buffer();
  if (reads_ahead) start_read_ahead(handle, mapped);
  co_return co_await data_path_.read_data(std::move(mapped.extents), mapped.range.begin,
                                          mapped.range.get_length(), deadline);
}

void FileReader::start_read_ahead(FileHandle handle, const MappedRange& mapped,
                                  const RangeMapper& map_chunk) {
  planner_.set_max_total_bytes(get_read_ahead_limit());
  const Range planned = planner_.plan_read_ahead(handle, mapped.range, mapped.file_size);
  for (Range chunk{planned.begin, planned.begin}; chunk.end < planned.end;) {
    const uint64_t boundary = (chunk.end / kReadAheadChunkBytes + 1) * kReadAheadChunkBytes;
    chunk = {chunk.end, std::min(boundary, planned.end)};
    std::optional<Semaphore::Permit> permit = read_ahead_bytes_.try_acquire(chunk.get_length());
    if (!permit) return;
    scope_.spawn(fetch_into_cache(handle, chunk, map_chunk, std::move(*permit)));
  }
}

// Errors are dropped: the read that needs the range fetches it again and reports them.
Task<void> FileReader::fetch_into_cache(FileHandle handle, Range range, RangeMapper map_chunk,
                                        Semaphore::Permit permit) {
  const Deadline deadline = runtime_.get_time() + options_.operation_timeout;
  Result<MappedRange> mapped =
      co_await (map_chunk ? map_chunk(range, deadline) : map_range(handle, range, deadline));
  if (!mapped || mapped->extents.empty()) co_return read_ahead_ended_.notify_all();
  co_await fetch_extents(std::move(*mapped), std::move(permit));
}

void FileReader::read_extents_ahead(std::vector<proto::Extent> extents) {
  if (extents.empty() || options_.max_read_ahead_bytes == 0) return;
  if (get_pending_read_ahead_bytes() >= get_read_ahead_limit()) return;
  const Range range{0, FileExtent::from_proto(extents.back()).get_end()};
  if (std::optional<Semaphore::Permit> permit = read_ahead_bytes_.try_acquire(range.end)) {
    scope_.spawn(
        fetch_extents({.range = range, .extents = std::move(extents)}, std::move(*permit)));
  }
}

Task<void> FileReader::fetch_extents(MappedRange mapped, Semaphore::Permit permit) {
  std::ignore = co_await data_path_.read_data(std::move(mapped.extents), mapped.range.begin,
                                              mapped.range.get_length(),
                                              runtime_.get_time() + options_.operation_timeout);
  read_ahead_ended_.notify_all();
}

Task<void> FileReader::prefetch_file(FileHandle handle, uint64_t length) {
  for (uint64_t offset = 0; offset < length; offset += kReadAheadChunkBytes) {
    const Range chunk{offset, std::min(offset + kReadAheadChunkBytes, length)};
    co_await read_ahead_ended_.wait_until([&] {
      const uint64_t pending_bytes = get_pending_read_ahead_bytes();
      return pending_bytes == 0 || pending_bytes + chunk.get_length() <= get_read_ahead_limit();
    });
    std::optional<Semaphore::Permit> permit = read_ahead_bytes_.try_acquire(chunk.get_length());
    if (!permit) co_return;
    scope_.spawn(fetch_into_cache(handle, chunk, /*map_chunk=*/nullptr, std::move(*permit)));
  }
}

uint64_t FileReader::get_pending_read_ahead_bytes() const {
  return get_read_ahead_budget(options_) - read_ahead_bytes_.get_available_units();
}

uint64_t FileReader::get_read_ahead_limit() const {
  return std::min(get_read_ahead_budget(options_), data_path_.get_read_window_bytes());
}

}  // namespace quorumfs
