#include "admin/backup/page_difference.h"

#include <algorithm>
#include <utility>

namespace quorumfs {

void subtract_base_page(proto::BackupPage& page, const proto::BackupPage& base_page,
                        uint64_t base_offset) {
  const auto& base_records = base_page.records();
  auto base_record = base_records.begin();
  auto run_end = base_records.begin();
  for (proto::KeyValueRecord& record : std::exchange(*page.mutable_records(), {})) {
    while (base_record != base_records.end() && base_record->key() < record.key()) ++base_record;
    if (base_record == base_records.end() || base_record->key() != record.key() ||
        base_record->value() != record.value()) {
      *page.add_records() = std::move(record);
      continue;
    }
    page.mutable_base_page()->set_offset(base_offset);
    auto& run_lengths = *page.mutable_base_page()->mutable_run_lengths();
    if (run_lengths.empty() || base_record != run_end) {
      run_lengths.Add(base_record - run_end);
      run_lengths.Add(0);
    }
    ++*run_lengths.rbegin();
    run_end = ++base_record;
  }
}

bool merge_base_page(proto::BackupPage& page, proto::BackupPage base_page) {
  auto& records = *page.mutable_records();
  int base_index = 0;
  bool is_copied = false;
  for (const uint32_t run_length : page.base_page().run_lengths()) {
    if (std::cmp_greater(run_length, base_page.records_size() - base_index)) return false;
    for (uint32_t count = 0; count < run_length; ++count, ++base_index) {
      if (is_copied) *records.Add() = std::move(*base_page.mutable_records(base_index));
    }
    is_copied = !is_copied;
  }
  std::sort(records.pointer_begin(), records.pointer_end(),
            [](const auto* left, const auto* right) { return left->key() < right->key(); });
  page.clear_base_page();
  return true;
}

}  // namespace quorumfs
