#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "replication/group_store.h"
#include "replication/replica_storage.h"

namespace quorumfs {

// A replica's records in the shared key-value store, under a write-back buffer.
class BufferedGroupStore final : public GroupStore {
 public:
  // `storage` must be open. No method may be called while `runner` runs. By default, cache misses
  // block the thread.
  BufferedGroupStore(
      ReplicaStorage& storage, uint64_t data_id,
      KeyValueStore::DiskReadRunner runner = [](auto read) { read(); });

  std::optional<std::string_view> get_view(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  void scan_interruptibly(std::string_view begin, std::string_view end, const Visitor& visitor,
                          const GapHandler& gap_handler) const override;
  bool has_failed() const override {
    return (is_isolated_ ? isolated_failure_ : storage_.get_failure()).has_value();
  }
  void put(std::string_view key, std::string value) override;
  void insert(std::string_view key, std::string value) override;
  void erase(std::string_view key) override;
  void replace(std::string_view old_key, std::string_view new_key, std::string_view value) override;

  // Returns the approximate memory of the changes since begin_flush(). Thread-safe.
  uint64_t get_buffered_bytes() const { return buffered_bytes_.load(std::memory_order_relaxed); }
  // Returns the buffered changes, in constant time.
  UpdateSource begin_flush();
  // Reports that the key-value store has the result of begin_flush(). Returns the memory of those
  // changes, which any thread may free.
  std::shared_ptr<const void> end_flush();
  // Drops the buffered changes and switches to other records. Not during a flush.
  void reset(uint64_t data_id);

  // Between these two calls, which the event loop makes, one other thread may use the methods of
  // GroupStore instead of the loop. A cache miss then blocks that thread.
  void begin_isolation();
  // Reports a failed read to the storage, and returns the number of cache misses.
  uint64_t end_isolation();

 private:
  struct Change {
    // With the prefix.
    std::string key;
    // nullopt is an erasure.
    std::optional<std::string> value;
    // The key was absent when this buffer started.
    bool is_insertion = false;
  };
  // The first bytes of a key after the prefix, as big-endian integers padded with zeros. They
  // decide most comparisons without a cache miss.
  using KeyHead = std::array<uint64_t, 3>;
  struct SearchKey {
    KeyHead head;
    std::string_view key;

    std::string_view get_key() const { return key; }
  };
  struct Slot {
    // replace() changes a key where that keeps the order.
    mutable KeyHead head;
    std::unique_ptr<Change> change;

    std::string_view get_key() const { return change->key; }
  };
  struct SlotOrder {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      const auto order = left.head <=> right.head;
      return order != 0 ? order < 0 : left.get_key() < right.get_key();
    }
  };
  using Changes = absl::btree_set<Slot, SlotOrder>;
  class ChangeCursor;

  // The result is valid until the next call.
  SearchKey make_search_key(std::string_view key) const;
  void set_value(std::string_view key, std::optional<std::string> value, bool is_absent = false);
  void record_result(Result<void> result) const;

  ReplicaStorage& storage_;
  std::unique_ptr<KeyValueReader> reader_;
  bool is_reading_disk_ = false;
  std::string prefix_;
  Changes changes_;
  // Never null.
  std::shared_ptr<const Changes> flushing_changes_ = std::make_shared<Changes>();
  std::atomic<uint64_t> buffered_bytes_ = 0;
  bool is_isolated_ = false;
  uint64_t isolated_miss_count_ = 0;
  mutable std::optional<Error> isolated_failure_;
  mutable std::string key_buffer_;
  mutable std::optional<std::string> value_buffer_;
};

}  // namespace quorumfs
