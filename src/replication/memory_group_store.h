#pragma once

#include <map>

#include "replication/group_store.h"

namespace quorumfs {

// A GroupStore without a disk.
class MemoryGroupStore final : public GroupStore {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string_view> get_view(std::string_view key) const override {
    const auto found = records_.find(key);
    if (found == records_.end()) return std::nullopt;
    return found->second;
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    for (auto record = records_.lower_bound(begin); record != records_.end(); ++record) {
      if ((!end.empty() && record->first >= end) || !visitor(record->first, record->second)) return;
    }
  }

  void put(std::string_view key, std::string value) override {
    records_.insert_or_assign(std::string(key), std::move(value));
  }

  void erase(std::string_view key) override { records_.erase(std::string(key)); }

  const Records& get_records() const { return records_; }

 private:
  Records records_;
};

}  // namespace quorumfs
