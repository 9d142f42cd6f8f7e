// The names of the files through which the clients of a machine share their locks and changes.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <array>
#include <filesystem>
#include <string>
#include <vector>

namespace quorumfs {

// The last one is for this process's own lock records. Root does not read those of other users,
// whose symlinks could make it wait for any file system.
std::vector<std::filesystem::path> list_record_directories();
uint64_t get_pid_namespace_id();

template <typename... Numbers>
std::string format_record_name(Numbers... numbers) {
  return fmt::format("{:x}", fmt::join(std::array{static_cast<uint64_t>(numbers)...}, "-"));
}

// Returns the entries of `directory` whose names format_record_name() has made of `kCount` numbers.
template <size_t kCount>
std::vector<std::pair<std::filesystem::path, std::array<uint64_t, kCount>>> list_records(
    const std::filesystem::path& directory) {
  std::vector<std::pair<std::filesystem::path, std::array<uint64_t, kCount>>> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::vector<std::string> fields = absl::StrSplit(entry->path().filename().native(), '-');
    std::array<uint64_t, kCount> numbers{};
    bool is_valid = fields.size() == kCount;
    for (size_t i = 0; is_valid && i < kCount; ++i)
      is_valid = absl::SimpleHexAtoi(fields[i], &numbers[i]);
    if (is_valid) entries.emplace_back(entry->path(), numbers);
  }
  return entries;
}

}  // namespace quorumfs
