#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <tuple>
#include <vector>

#include "client/data/read_coalescer.h"

namespace quorumfs {

// Caches verified stripe data, which never changes, so nothing is ever invalidated. The unit of
// storage and of LRU eviction is the output buffer of one read, which is shared and not copied. A
// read waits for bytes that another is fetching, so it gains from an unfinished read-ahead.
class ReadCache {
 public:
  ReadCache(DataPathContext& context, ReadCoalescer& reader, const ReadWindow& window);

  // Returns `length` bytes: `slices`, which are in output order, and zeros between them. With
  // `may_insert` false, fetched bytes are not kept. Errors: those of ReadCoalescer.
  Task<Result<Buffer>> read_slices(std::vector<StripeSlice> slices, uint64_t length,
                                   bool may_insert, ReadDeadline deadline);

 private:
  // Segment, fragment offset of the stripe, and the end of the entry's range in the stripe's data.
  using Key = std::tuple<SegmentId, uint64_t, uint64_t>;

  // Linked into `ready_blocks_` once its bytes are verified.
  struct Block : ListHook {
    enum class State { kPending, kReady, kFailed };

    State state = State::kPending;
    Buffer bytes;
    std::vector<Key> keys;
    Event fetch_ended;
  };
  struct Entry {
    std::shared_ptr<Block> block;
    uint64_t block_offset = 0;
    uint64_t length = 0;
  };
  struct Hit {
    StripeSlice slice;
    std::shared_ptr<Block> block;
    uint64_t block_offset = 0;
  };

  // True if `hits` are the whole read and consecutive in one block, so that it needs no copy.
  static bool is_one_block_range(const std::vector<Hit>& hits, uint64_t length);
  void look_up_slice(StripeSlice slice, std::vector<Hit>& hits, std::vector<StripeSlice>& misses);
  Task<Result<void>> fetch_and_insert(std::vector<StripeSlice> misses, Buffer output,
                                      ReadDeadline deadline);
  void remove_entries(Block& block);
  static uint64_t get_block_cost(const Block& block);

  ReadCoalescer& reader_;
  const ReadWindow& window_;
  const uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  // Least recently used first.
  IntrusiveList<Block> ready_blocks_;
  absl::btree_map<Key, Entry> entries_;
  prometheus::Counter& hit_bytes_counter_;
  prometheus::Counter& read_bytes_counter_;
};

}  // namespace quorumfs
