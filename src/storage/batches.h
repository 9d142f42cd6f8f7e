#pragma once

#include <algorithm>
#include <vector>

namespace quorumfs {

// Returns consecutive parts of `elements`, each with at most `batch_size` of them.
template <typename Element>
std::vector<std::vector<Element>> split_into_batches(const std::vector<Element>& elements,
                                                     size_t batch_size) {
  std::vector<std::vector<Element>> batches;
  for (size_t first = 0; first < elements.size(); first += batch_size) {
    batches.emplace_back(elements.begin() + first,
                         elements.begin() + std::min(first + batch_size, elements.size()));
  }
  return batches;
}

}  // namespace quorumfs
