#include "replication/buffered_group_store.h"

#include <boost/endian/conversion.hpp>

#include "common/key_encoding.h"

namespace quorumfs {
namespace {
constexpr uint64_t kChangeOverheadBytes = sizeof(std::string) + sizeof(std::optional<std::string>);
}  // namespace

// Iterates over both sets of changes in key order. The newer set wins.
class BufferedGroupStore::ChangeCursor {
 public:
  ChangeCursor(const Changes& newer, const Changes& older, const SearchKey& begin)
      : newer_(newer.lower_bound(begin)),
        newer_end_(newer.end()),
        older_(older.lower_bound(begin)),
        older_end_(older.end()) {}

  // Returns null after the last change.
  const Change* get_change() const {
    if (newer_ == newer_end_) return older_ == older_end_ ? nullptr : older_->change.get();
    return (older_ != older_end_ && SlotOrder()(*older_, *newer_) ? older_ : newer_)->change.get();
  }

  void advance() {
    const std::string& key = get_change()->key;
    if (newer_ != newer_end_ && newer_->get_key() == key) ++newer_;
    if (older_ != older_end_ && older_->get_key() == key) ++older_;
  }

 private:
  Changes::const_iterator newer_;
  Changes::const_iterator newer_end_;
  Changes::const_iterator older_;
  Changes::const_iterator older_end_;
};

BufferedGroupStore::BufferedGroupStore(ReplicaStorage& storage, uint64_t data_id,
                                       KeyValueStore::DiskReadRunner runner)
    : storage_(storage),
      reader_(storage.get_store().create_reader([this, runner = std::move(runner)](auto read) {
        if (is_isolated_) {
          ++isolated_miss_count_;
          return read();
        }
        is_reading_disk_ = true;
        runner(read);
        is_reading_disk_ = false;
      })),
      prefix_(get_data_prefix(data_id)) {}

BufferedGroupStore::SearchKey BufferedGroupStore::make_search_key(std::string_view key) const {
  QFS_CHECK(!is_reading_disk_);
  KeyHead head{};
  key.copy(reinterpret_cast<char*>(head.data()), sizeof head);
  for (uint64_t& word : head) boost::endian::big_to_native_inplace(word);
  return {head, key_buffer_.assign(prefix_).append(key)};
}

std::optional<std::string_view> BufferedGroupStore::get_view(std::string_view key) const {
  const SearchKey search_key = make_search_key(key);
  for (const Changes* changes : {&changes_, flushing_changes_.get()}) {
    const auto found = changes->find(search_key);
    if (found != changes->end()) return found->change->value;
  }
  Result<std::optional<std::string>> value = reader_->get(search_key.key);
  if (!value) {
    record_result(Failure(std::move(value.error())));
    return std::nullopt;
  }
  value_buffer_ = std::move(*value);
  return value_buffer_;
}

void BufferedGroupStore::scan(std::string_view begin, std::string_view end,
                              const Visitor& visitor) const {
  scan_interruptibly(begin, end, visitor, [](std::string_view) { return true; });
}

void BufferedGroupStore::scan_interruptibly(std::string_view begin, std::string_view end,
                                            const Visitor& visitor,
                                            const GapHandler& gap_handler) const {
  const std::string stored_begin = encode_key(prefix_, begin);
  const std::string stored_end = end.empty() ? get_prefix_end(prefix_) : encode_key(prefix_, end);
  if (stored_begin >= stored_end) return;
  ChangeCursor cursor(changes_, *flushing_changes_, make_search_key(begin));
  bool is_running = true;
  const auto visit_changes_before = [&](std::string_view limit) {
    for (const auto* change = cursor.get_change();
         is_running && change != nullptr && change->key < limit; change = cursor.get_change()) {
      const std::string_view key = std::string_view(change->key).substr(prefix_.size());
      if (change->value) is_running = visitor(key, *change->value);
      cursor.advance();
    }
  };
  const auto visit_stored_record = [&](std::string_view key, std::string_view value) {
    visit_changes_before(key);
    const auto* change = cursor.get_change();
    if (is_running && (change == nullptr || change->key != key)) {
      is_running = visitor(key.substr(prefix_.size()), value);
    }
    return is_running;
  };
  const auto handle_gap = [&](std::string_view resume_key) {
    visit_changes_before(resume_key);
    return is_running = is_running && gap_handler(resume_key.substr(prefix_.size()));
  };
  record_result(reader_->scan_interruptibly(stored_begin, stored_end,
                                            std::cref(visit_stored_record), std::cref(handle_gap)));
  visit_changes_before(stored_end);
}

void BufferedGroupStore::put(std::string_view key, std::string value) {
  set_value(key, std::move(value));
}

void BufferedGroupStore::insert(std::string_view key, std::string value) {
  set_value(key, std::move(value), /*is_absent=*/true);
}

void BufferedGroupStore::erase(std::string_view key) { set_value(key, std::nullopt); }

void BufferedGroupStore::replace(std::string_view old_key, std::string_view new_key,
                                 std::string_view value) {
  QFS_CHECK(old_key < new_key);
  const auto slot = changes_.find(make_search_key(old_key));
  const SearchKey search_key = make_search_key(new_key);
  if (slot == changes_.end() || !slot->change->is_insertion ||
      (std::next(slot) != changes_.end() && !SlotOrder()(search_key, *std::next(slot)))) {
    return GroupStore::replace(old_key, new_key, value);
  }
  // Reusing the slot saves a search, the rebalancing of the tree and three allocations.
  Change& change = *slot->change;
  buffered_bytes_.store(get_buffered_bytes() + search_key.key.size() + value.size() -
                            change.key.size() - change.value->size(),
                        std::memory_order_relaxed);
  slot->head = search_key.head;
  change.key = search_key.key;
  *change.value = value;
}

void BufferedGroupStore::set_value(std::string_view key, std::optional<std::string> value,
                                   bool is_absent) {
  const SearchKey search_key = make_search_key(key);
  uint64_t byte_count = get_buffered_bytes();
  auto slot = changes_.lower_bound(search_key);
  if (slot == changes_.end() || SlotOrder()(search_key, *slot)) {
    slot = changes_.insert(
        slot, {search_key.head,
               std::make_unique<Change>(std::string(search_key.key), std::nullopt, is_absent)});
    byte_count += kChangeOverheadBytes + search_key.key.size();
  }
  Change& change = *slot->change;
  if (change.value) byte_count -= change.value->size();
  if (value) byte_count += value->size();
  change.value = std::move(value);
  if (change.is_insertion && !change.value) {
    byte_count -= kChangeOverheadBytes + search_key.key.size();
    changes_.erase(slot);
  }
  buffered_bytes_.store(byte_count, std::memory_order_relaxed);
}

void BufferedGroupStore::record_result(Result<void> result) const {
  if (result) return;
  if (!is_isolated_) {
    std::ignore = storage_.check_result(std::move(result));
  } else if (!isolated_failure_) {
    isolated_failure_ = std::move(result.error());
  }
}

void BufferedGroupStore::begin_isolation() {
  isolated_failure_ = storage_.get_failure();
  is_isolated_ = true;
}

uint64_t BufferedGroupStore::end_isolation() {
  is_isolated_ = false;
  if (isolated_failure_) record_result(Failure(*isolated_failure_));
  return std::exchange(isolated_miss_count_, 0);
}

UpdateSource BufferedGroupStore::begin_flush() {
  QFS_CHECK(flushing_changes_->empty() && !is_reading_disk_);
  flushing_changes_ = std::make_shared<Changes>(std::exchange(changes_, {}));
  buffered_bytes_ = 0;
  return [changes = flushing_changes_] {
    std::vector<KeyValueUpdate> updates;
    // One more for the descriptor.
    updates.reserve(changes->size() + 1);
    for (const Slot& slot : *changes) {
      const auto& [key, value, is_insertion] = *slot.change;
      updates.push_back(value ? KeyValueUpdate{KeyValueUpdate::Kind::kPut, key, *value}
                              : KeyValueUpdate{KeyValueUpdate::Kind::kErase, key});
    }
    return updates;
  };
}

std::shared_ptr<const void> BufferedGroupStore::end_flush() {
  QFS_CHECK(!is_reading_disk_);
  return std::exchange(flushing_changes_, std::make_shared<Changes>());
}

void BufferedGroupStore::reset(uint64_t data_id) {
  QFS_CHECK(flushing_changes_->empty() && !is_reading_disk_);
  prefix_ = get_data_prefix(data_id);
  changes_.clear();
  buffered_bytes_ = 0;
}

}  // namespace quorumfs
