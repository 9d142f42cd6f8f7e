// The [experiment] section. Each key is true by default, and false turns off a defence or a
// background task, for a benchmark or a test.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace quorumfs {

// Returns the keys of the section that are false in `options`.
template <typename Options>
std::vector<std::string> list_disabled_features(Options options) {
  std::vector<std::string> keys;
  auto visit = [&](std::string_view key, bool is_enabled) {
    if (!is_enabled) keys.emplace_back(key);
  };
  options.visit_experiments(visit);
  return keys;
}

}  // namespace quorumfs
