#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "metadata/queries/time_slice.h"
#include "metadata/state/keys.h"
#include "replication/group_store.h"

namespace quorumfs {

// A write-back cache of the decoded records under one key tag, so that changing a hot record costs
// no store operation. The store always has the key of every record, but may have an old value.
// `Codec` has the static functions encode(record) and decode(bytes, record).
// Pointers to records are valid until trim() or the record's erase().
template <typename Record, typename Codec>
class RecordCache {
 public:
  RecordCache(GroupStore& store, char tag, size_t capacity)
      : store_(store), tag_(tag), capacity_(capacity) {}

  // Returns null if the record is absent. An uncached record is decoded into `buffer`.
  const Record* find(uint64_t id, Record& buffer) const {
    if (const auto found = slots_.find(id); found != slots_.end()) return &found->second.record;
    return load_record(id, buffer) ? &buffer : nullptr;
  }

  // Returns null if the record is absent. Changes to the result are written back.
  Record* find_for_update(uint64_t id) {
    if (const auto found = slots_.find(id); found != slots_.end()) {
      found->second.is_dirty = true;
      return &found->second.record;
    }
    Record record;
    return load_record(id, record) ? &add_slot(id, std::move(record)) : nullptr;
  }

  // The record must be absent.
  Record& insert(uint64_t id, Record record) {
    store_.put(keys::FixedKey(tag_, id), Codec::encode(record));
    return add_slot(id, std::move(record));
  }

  void erase(uint64_t id) {
    slots_.erase(id);
    store_.erase(keys::FixedKey(tag_, id));
  }

  // Calls `visitor(id, record)` in id order from `start_id` on, until it returns false.
  template <typename Visitor>
  void scan(uint64_t start_id, TimeSlice& time_slice, Visitor visitor) const {
    time_slice.scan(store_, keys::FixedKey(tag_, start_id), keys::get_tag_end(tag_),
                    [&](std::string_view key, std::string_view value) {
                      const auto id = keys::KeyParser(key).read_integer<uint64_t>();
                      if (const auto found = slots_.find(id); found != slots_.end()) {
                        return visitor(id, found->second.record);
                      }
                      Record record;
                      Codec::decode(value, record);
                      return visitor(id, record);
                    });
  }

  // Evicts the records that were loaded first, down to the capacity.
  void trim() {
    for (; load_order_.size() > capacity_; load_order_.pop_front()) {
      write_back(load_order_.front());
      slots_.erase(load_order_.front());
    }
  }

  void flush() {
    for (const uint64_t id : load_order_) write_back(id);
  }

 private:
  struct Slot {
    Record record;
    bool is_dirty = true;
  };

  bool load_record(uint64_t id, Record& record) const {
    const std::optional<std::string_view> value = store_.get_view(keys::FixedKey(tag_, id));
    if (value) Codec::decode(*value, record);
    return value.has_value();
  }

  Record& add_slot(uint64_t id, Record record) {
    load_order_.push_back(id);
    return slots_.insert_or_assign(id, Slot{std::move(record)}).first->second.record;
  }

  void write_back(uint64_t id) {
    const auto found = slots_.find(id);
    if (found == slots_.end() || !found->second.is_dirty) return;
    store_.put(keys::FixedKey(tag_, id), Codec::encode(found->second.record));
    found->second.is_dirty = false;
  }

  GroupStore& store_;
  char tag_;
  size_t capacity_;
  absl::node_hash_map<uint64_t, Slot> slots_;
  // May also have the ids of erased records.
  std::deque<uint64_t> load_order_;
};

}  // namespace quorumfs
