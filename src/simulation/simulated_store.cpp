#include "simulation/simulated_store.h"

namespace quorumfs {
namespace {

using Entries = SimulatedStoreData::Entries;

void apply_batch(const std::vector<SimulatedStoreData::Update>& batch, Entries& entries) {
  for (const auto& [kind, key, value] : batch) {
    if (kind == KeyValueUpdate::Kind::kPut) {
      entries[key] = value;
    } else if (kind == KeyValueUpdate::Kind::kErase) {
      entries.erase(key);
    } else if (key < value) {
      entries.erase(entries.lower_bound(key), entries.lower_bound(value));
    }
  }
}

Result<void> check_key_readable(const KeyPredicate& is_key_unreadable, std::string_view key) {
  if (!is_key_unreadable || !is_key_unreadable(key)) return {};
  return make_error(ErrorCode::kCorruption, "injected read failure");
}

class SimulatedSnapshot final : public KeyValueSnapshot {
 public:
  explicit SimulatedSnapshot(const SimulatedStoreData& data)
      : entries_(data.current), is_key_unreadable_(data.is_key_unreadable) {}

  Result<std::optional<std::string>> get(std::string_view key) const override {
    QFS_RETURN_IF_ERROR(check_key_readable(is_key_unreadable_, key));
    const auto found = entries_.find(key);
    return found == entries_.end() ? std::nullopt : std::optional(found->second);
  }

  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    return visit_entries(entries_.lower_bound(begin), entries_.lower_bound(end), visitor);
  }

  Result<void> scan_descending(std::string_view begin, std::string_view end,
                               const Visitor& visitor) const override {
    return visit_entries(std::reverse_iterator(entries_.lower_bound(end)),
                         std::reverse_iterator(entries_.lower_bound(begin)), visitor);
  }

 private:
  template <typename Iterator>
  Result<void> visit_entries(Iterator entry, Iterator end, const Visitor& visitor) const {
    for (; entry != end; ++entry) {
      QFS_RETURN_IF_ERROR(check_key_readable(is_key_unreadable_, entry->first));
      if (!visitor(entry->first, entry->second)) break;
    }
    return {};
  }

  const Entries entries_;
  const KeyPredicate is_key_unreadable_;
};

class SimulatedStore final : public KeyValueStore {
 public:
  SimulatedStore(std::shared_ptr<SimulatedStoreData> data,
                 std::function<Result<void>()> count_operation,
                 KeyPredicate is_key_uncached = nullptr, DiskReadRunner runner = nullptr)
      : data_(std::move(data)),
        count_operation_(std::move(count_operation)),
        is_key_uncached_(std::move(is_key_uncached)),
        runner_(std::move(runner)) {}

  Result<std::optional<std::string>> get(std::string_view key) const override {
    load_key(key);
    QFS_RETURN_IF_ERROR(check_readable(key));
    const auto found = data_->current.find(key);
    if (found == data_->current.end()) return std::nullopt;
    return found->second;
  }

  Result<void> scan(std::string_view begin, std::string_view end,
                    const Visitor& visitor) const override {
    load_key(begin);
    const Entries& entries = data_->current;
    for (auto entry = entries.lower_bound(begin); entry != entries.end() && entry->first < end;) {
      // A write may erase the entry during a cache miss, also one of `visitor`.
      const auto [key, value] = *entry;
      const uint64_t write_count = data_->write_count;
      load_key(key);
      QFS_RETURN_IF_ERROR(check_readable(key));
      if (!visitor(key, value)) break;
      entry = data_->write_count == write_count ? std::next(entry) : entries.upper_bound(key);
    }
    return {};
  }

  Result<void> write(std::span<const KeyValueUpdate> updates) override {
    QFS_RETURN_IF_ERROR(count_operation_());
    auto& batch = data_->unflushed_batches.emplace_back();
    for (const auto& [kind, key, value] : updates) {
      batch.push_back({kind, std::string(key), std::string(value)});
    }
    apply_batch(batch, data_->current);
    ++data_->write_count;
    return {};
  }

  std::unique_ptr<KeyValueReader> create_reader(DiskReadRunner runner) override {
    return std::make_unique<SimulatedStore>(data_, nullptr, is_key_uncached_, std::move(runner));
  }

  std::unique_ptr<KeyValueSnapshot> create_snapshot() override {
    return std::make_unique<SimulatedSnapshot>(*data_);
  }

  Result<void> flush() override {
    QFS_RETURN_IF_ERROR(count_operation_());
    data_->persist_batches(data_->unflushed_batches.size());
    return {};
  }

  void start_compaction() override {}

  std::vector<std::string> list_files() override { return {"table"}; }

  Result<uint64_t> verify_file(const std::string&) override {
    for (const auto& [key, value] : data_->durable) QFS_RETURN_IF_ERROR(check_readable(key));
    return 0;
  }

 private:
  void load_key(std::string_view key) const {
    if (is_key_uncached_ && is_key_uncached_(key) && runner_) runner_([] {});
  }

  Result<void> check_readable(std::string_view key) const {
    return check_key_readable(data_->is_key_unreadable, key);
  }

  std::shared_ptr<SimulatedStoreData> data_;
  std::function<Result<void>()> count_operation_;
  KeyPredicate is_key_uncached_;
  DiskReadRunner runner_;
};

}  // namespace

void SimulatedStoreData::persist_batches(size_t batch_count) {
  for (size_t i = 0; i < batch_count; ++i) apply_batch(unflushed_batches[i], durable);
  unflushed_batches.clear();
}

std::unique_ptr<KeyValueStore> open_simulated_store(std::shared_ptr<SimulatedStoreData> data,
                                                    std::function<Result<void>()> count_operation,
                                                    KeyPredicate is_key_uncached) {
  return std::make_unique<SimulatedStore>(std::move(data), std::move(count_operation),
                                          std::move(is_key_uncached));
}

}  // namespace quorumfs
