#include "replication/buffered_group_store.h"

#include "common/key_encoding.h"

namespace quorumfs {
namespace {
constexpr uint64_t kChangeOverheadBytes = sizeof(std::string) + sizeof(std::optional<std::string>);
}  // namespace

// Iterates over both sets of changes in key order. The newer set wins.
class BufferedGroupStore::ChangeCursor {
 public:
  ChangeCursor(const Changes& newer, const Changes& older, std::string_view begin)
      : newer_(newer.lower_bound(begin)),
        newer_end_(newer.end()),
        older_(older.lower_bound(begin)),
        older_end_(older.end()) {}

  // Returns null after the last change.
  const Changes::value_type* get_change() const {
    if (newer_ == newer_end_) return older_ == older_end_ ? nullptr : &*older_;
    return older_ != older_end_ && older_->first < newer_->first ? &*older_ : &*newer_;
  }

  void advance() {
    const std::string& key = get_change()->first;
    if (newer_ != newer_end_ && newer_->first == key) ++newer_;
    if (older_ != older_end_ && older_->first == key) ++older_;
  }

 private:
  Changes::const_iterator newer_;
  Changes::const_iterator newer_end_;
  Changes::const_iterator older_;
  Changes::const_iterator older_end_;
};

BufferedGroupStore::BufferedGroupStore(ReplicaStorage& storage, uint64_t data_id)
    : storage_(storage), prefix_(get_data_prefix(data_id)) {}

std::string_view BufferedGroupStore::add_prefix(std::string_view key) const {
  return key_buffer_.assign(prefix_).append(key);
}

std::optional<std::string_view> BufferedGroupStore::get_view(std::string_view key) const {
  const std::string_view stored_key = add_prefix(key);
  for (const Changes* changes : {&changes_, &flushing_changes_}) {
    const auto found = changes->find(stored_key);
    if (found != changes->end()) return found->second;
  }
  Result<std::optional<std::string>> value = storage_.get_store().get(stored_key);
  if (!value) {
    std::ignore = storage_.check_result(Failure(std::move(value.error())));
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
  ChangeCursor cursor(changes_, flushing_changes_, stored_begin);
  bool is_running = true;
  const auto visit_changes_before = [&](std::string_view limit) {
    for (const auto* change = cursor.get_change();
         is_running && change != nullptr && change->first < limit; change = cursor.get_change()) {
      const std::string_view key = std::string_view(change->first).substr(prefix_.size());
      if (change->second) is_running = visitor(key, *change->second);
      cursor.advance();
    }
  };
  const auto visit_stored_record = [&](std::string_view key, std::string_view value) {
    visit_changes_before(key);
    const auto* change = cursor.get_change();
    if (is_running && (change == nullptr || change->first != key)) {
      is_running = visitor(key.substr(prefix_.size()), value);
    }
    return is_running;
  };
  const auto handle_gap = [&](std::string_view resume_key) {
    visit_changes_before(resume_key);
    return is_running = is_running && gap_handler(resume_key.substr(prefix_.size()));
  };
  std::ignore = storage_.check_result(storage_.get_store().scan_interruptibly(
      stored_begin, stored_end, std::cref(visit_stored_record), std::cref(handle_gap)));
  visit_changes_before(stored_end);
}

void BufferedGroupStore::put(std::string_view key, std::string value) {
  set_value(key, std::move(value));
}

void BufferedGroupStore::erase(std::string_view key) { set_value(key, std::nullopt); }

void BufferedGroupStore::set_value(std::string_view key, std::optional<std::string> value) {
  const auto [change, is_new] = changes_.try_emplace(add_prefix(key));
  if (is_new) buffered_bytes_ += kChangeOverheadBytes + change->first.size();
  if (change->second) buffered_bytes_ -= change->second->size();
  if (value) buffered_bytes_ += value->size();
  change->second = std::move(value);
}

std::vector<KeyValueUpdate> BufferedGroupStore::begin_flush() {
  QFS_CHECK(flushing_changes_.empty());
  flushing_changes_.swap(changes_);
  buffered_bytes_ = 0;
  std::vector<KeyValueUpdate> updates;
  updates.reserve(flushing_changes_.size() + 2);
  for (const auto& [key, value] : flushing_changes_) {
    updates.push_back(value ? KeyValueUpdate{KeyValueUpdate::Kind::kPut, key, *value}
                            : KeyValueUpdate{KeyValueUpdate::Kind::kErase, key});
  }
  return updates;
}

void BufferedGroupStore::reset(uint64_t data_id) {
  QFS_CHECK(flushing_changes_.empty());
  prefix_ = get_data_prefix(data_id);
  changes_.clear();
  buffered_bytes_ = 0;
}

}  // namespace quorumfs
