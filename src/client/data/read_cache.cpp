#include "client/data/read_cache.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>

namespace quorumfs {
namespace {

constexpr uint64_t kBlockOverheadBytes = 256;
constexpr uint64_t kEntryOverheadBytes = 128;

// Removes the first `length` bytes of `slice` and returns them.
StripeSlice split_prefix(StripeSlice& slice, uint64_t length) {
  StripeSlice prefix = slice;
  prefix.data_range.end = slice.data_range.begin += length;
  slice.output_offset += length;
  return prefix;
}

}  // namespace

ReadCache::ReadCache(DataPathContext& context, ReadCoalescer& reader, const ReadWindow& window)
    : reader_(reader),
      window_(window),
      capacity_bytes_(context.options.read_cache_bytes),
      hit_bytes_counter_(context.runtime.get_metrics().get_counter(
          "client_cache_hit_bytes_total", "Bytes that reads found in the client's cache")),
      read_bytes_counter_(context.runtime.get_metrics().get_counter(
          "client_fetched_bytes_total", "Bytes of file data that reads requested from nodes")) {}

Task<Result<Buffer>> ReadCache::read_slices(std::vector<StripeSlice> slices, uint64_t length,
                                            bool may_insert, ReadDeadline deadline) {
  std::vector<Hit> hits;
  std::vector<StripeSlice> misses;
  for (const StripeSlice& slice : slices) look_up_slice(slice, hits, misses);
  for (const StripeSlice& miss : misses)
    read_bytes_counter_.Increment(miss.data_range.get_length());

  const bool is_one_slice = is_one_block_range(hits, length);
  Buffer output;
  const auto allocate_output = [&] {
    output = Buffer::allocate(length);
    fill_holes(slices, {output.get_mutable_data(), length});
  };
  if (!is_one_slice) allocate_output();
  // Fetching before waiting rules out a cycle of reads that wait for each other.
  if (!misses.empty() && may_insert && length <= capacity_bytes_ / 2) {
    QFS_CO_RETURN_IF_ERROR(co_await fetch_and_insert(std::move(misses), output, deadline));
  } else if (!misses.empty()) {
    QFS_CO_RETURN_IF_ERROR(
        co_await reader_.read_slices(std::move(misses), output.get_mutable_data(), deadline));
  }

  std::vector<StripeSlice> failed_hits;
  for (const Hit& hit : hits) {
    Block& block = *hit.block;
    if (block.state == Block::State::kPending)
      co_await window_.wait_for_event(block.fetch_ended, deadline);
    if (block.state != Block::State::kReady) {
      failed_hits.push_back(hit.slice);
      continue;
    }
    const uint64_t hit_length = is_one_slice ? length : hit.slice.data_range.get_length();
    hit_bytes_counter_.Increment(hit_length);
    if (is_one_slice) co_return block.bytes.get_slice(hits[0].block_offset, length);
    std::memcpy(output.get_mutable_data() + hit.slice.output_offset,
                block.bytes.data() + hit.block_offset, hit_length);
  }
  if (!failed_hits.empty()) {
    if (is_one_slice) allocate_output();
    deadline.extend_from(window_.get_slow_progress_time());
    QFS_CO_RETURN_IF_ERROR(
        co_await reader_.read_slices(std::move(failed_hits), output.get_mutable_data(), deadline));
  }
  co_return output;
}

bool ReadCache::is_one_block_range(const std::vector<Hit>& hits, uint64_t length) {
  uint64_t covered_length = 0;
  for (const Hit& hit : hits) {
    if (hit.block != hits[0].block || hit.block_offset != hits[0].block_offset + covered_length) {
      return false;
    }
    covered_length += hit.slice.data_range.get_length();
  }
  return !hits.empty() && covered_length == length;
}

void ReadCache::look_up_slice(StripeSlice slice, std::vector<Hit>& hits,
                              std::vector<StripeSlice>& misses) {
  Range& range = slice.data_range;
  for (auto found = entries_.upper_bound({slice.segment_id, slice.fragment_offset, range.begin});
       found != entries_.end() && range.begin < range.end; ++found) {
    const auto [segment_id, fragment_offset, entry_end] = found->first;
    const Entry& entry = found->second;
    const uint64_t entry_begin = entry_end - entry.length;
    if (segment_id != slice.segment_id || fragment_offset != slice.fragment_offset ||
        entry_begin >= range.end) {
      break;
    }
    if (entry_begin > range.begin) misses.push_back(split_prefix(slice, entry_begin - range.begin));
    const uint64_t block_offset = entry.block_offset + (range.begin - entry_begin);
    hits.push_back({split_prefix(slice, std::min(entry_end, range.end) - range.begin), entry.block,
                    block_offset});
    if (entry.block->is_linked()) {
      entry.block->unlink();
      ready_blocks_.push_back(*entry.block);
    }
  }
  if (range.begin < range.end) misses.push_back(slice);
}

Task<Result<void>> ReadCache::fetch_and_insert(std::vector<StripeSlice> misses, Buffer output,
                                               ReadDeadline deadline) {
  const auto block = std::make_shared<Block>();
  block->bytes = output;
  for (const StripeSlice& miss : misses) {
    const Key key{miss.segment_id, miss.fragment_offset, miss.data_range.end};
    if (entries_.try_emplace(key, Entry{block, miss.output_offset, miss.data_range.get_length()})
            .second) {
      block->keys.push_back(key);
    }
  }
  // Also runs if this task is cancelled.
  const absl::Cleanup wake_waiters = [&] {
    if (block->state == Block::State::kPending) {
      block->state = Block::State::kFailed;
      remove_entries(*block);
    }
    block->fetch_ended.set();
  };
  QFS_CO_RETURN_IF_ERROR(
      co_await reader_.read_slices(std::move(misses), output.get_mutable_data(), deadline));

  block->state = Block::State::kReady;
  if (block->keys.empty()) co_return {};
  ready_blocks_.push_back(*block);
  used_bytes_ += get_block_cost(*block);
  while (used_bytes_ > capacity_bytes_) {
    Block& oldest = ready_blocks_.front();
    used_bytes_ -= get_block_cost(oldest);
    oldest.unlink();
    remove_entries(oldest);
  }
  co_return {};
}

void ReadCache::remove_entries(Block& block) {
  // Erasing the last entry may destroy `block`.
  for (const Key& key : std::exchange(block.keys, {})) entries_.erase(key);
}

uint64_t ReadCache::get_block_cost(const Block& block) {
  return block.bytes.size() + kBlockOverheadBytes + block.keys.size() * kEntryOverheadBytes;
}

}  // namespace quorumfs
