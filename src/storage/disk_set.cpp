#include "storage/disk_set.h"

#include <algorithm>
#include <set>

namespace quorumfs {

Result<void> DiskSet::check_health() const {
  for (const auto& store : stores_) {
    if (!store->get_failure()) return {};
  }
  return make_error(ErrorCode::kIoError, "no disk works: {}",
                    stores_.front()->get_failure()->message);
}

LocatedFragment DiskSet::choose_candidate(Candidates candidates) {
  if (candidates.size() == 1) return std::move(candidates.front());
  // A disk that returns after a failure may hold a second copy. Only the larger one is reported.
  const auto largest = std::ranges::max_element(candidates, {}, [](const LocatedFragment& located) {
    return located.fragment->get_ranges().get_total_length();
  });
  if (!largest->fragment->get_ranges().empty()) return std::move(*largest);
  // A crash may undo a recent drop, and would then leave two copies.
  for (LocatedFragment& candidate : candidates) {
    if (candidate.fragment->get_drop_count() > 0) return std::move(candidate);
  }

  for (const SpaceClass space_class : {SpaceClass::kClient, SpaceClass::kReserve}) {
    LocatedFragment* chosen = nullptr;
    uint64_t total_bytes = 0;
    for (LocatedFragment& candidate : candidates) {
      const uint64_t bytes = candidate.store->get_space().get_available_bytes(space_class);
      total_bytes += bytes;
      if (bytes > 0 && runtime_.get_random_below(total_bytes) < bytes) chosen = &candidate;
    }
    if (chosen != nullptr) return std::move(*chosen);
  }
  return std::move(candidates.front());
}

std::optional<LocatedFragment> DiskSet::locate_cached_fragment(FragmentKey key) {
  Candidates candidates;
  for (const auto& store : stores_) {
    if (store->get_failure()) continue;
    candidates.push_back({store.get(), store->find_loaded_fragment(key)});
    if (!candidates.back().fragment) return std::nullopt;
  }
  if (candidates.empty()) return std::nullopt;
  return choose_candidate(std::move(candidates));
}

Task<Result<std::vector<LocatedFragment>>> DiskSet::locate_fragments(
    std::vector<FragmentKey> keys) {
  std::vector<Task<Result<std::vector<FragmentPointer>>>> tasks;
  tasks.reserve(stores_.size());
  for (const auto& store : stores_) tasks.push_back(store->load_fragments(keys));
  // The results keep the fragments in the caches.
  const auto results = co_await run_all(std::move(tasks));
  for (size_t i = 0; i < stores_.size(); ++i) {
    if (!results[i] && !stores_[i]->get_failure()) co_return Failure(results[i].error());
  }
  QFS_CO_RETURN_IF_ERROR(check_health());
  std::vector<LocatedFragment> fragments;
  fragments.reserve(keys.size());
  for (const FragmentKey key : keys) fragments.push_back(locate_cached_fragment(key).value());
  co_return fragments;
}

Task<Result<LocatedFragment>> DiskSet::locate_fragment(FragmentKey key) {
  if (std::optional<LocatedFragment> located = locate_cached_fragment(key)) co_return *located;
  QFS_CO_ASSIGN_OR_RETURN(std::vector<LocatedFragment> fragments, co_await locate_fragments({key}));
  co_return std::move(fragments.front());
}

// Nothing suspends between the assignment of a new fragment and the addition of its first bytes,
// so concurrent writes agree on the disk.
Task<Result<void>> DiskSet::write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                        Deadline deadline) {
  std::optional<LocatedFragment> located = locate_cached_fragment(key);
  if (!located) {
    QFS_CO_ASSIGN_OR_RETURN(located, co_await locate_fragment(key));
  }
  co_return co_await located->store->write_bytes(std::move(located->fragment), std::move(piece),
                                                 space_class, deadline);
}

// Probes the disk that a new fragment would be assigned to.
Task<Result<void>> DiskSet::probe_write_path(SpaceClass space_class, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(const LocatedFragment located, co_await locate_fragment({}));
  co_return co_await located.store->probe_write_path(space_class, deadline);
}

Task<Result<void>> DiskSet::delete_fragments(std::vector<FragmentKey> keys) {
  std::vector<Task<Result<void>>> tasks;
  tasks.reserve(stores_.size());
  for (const auto& store : stores_) tasks.push_back(store->delete_fragments(keys));
  const std::vector<Result<void>> results = co_await run_all(std::move(tasks));
  for (size_t i = 0; i < stores_.size(); ++i) {
    if (!results[i] && !stores_[i]->get_failure()) co_return results[i];
  }
  co_return check_health();
}

Task<Result<std::vector<FragmentKey>>> DiskSet::list_fragments(SegmentId first, SegmentId last,
                                                               size_t limit) {
  std::set<FragmentKey> all_keys;
  for (const auto& store : stores_) {
    if (store->get_failure()) continue;
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys,
                            co_await store->list_fragments(first, last, limit));
    all_keys.insert(keys.begin(), keys.end());
  }
  QFS_CO_RETURN_IF_ERROR(check_health());
  std::vector<FragmentKey> keys(all_keys.begin(), all_keys.end());
  keys.resize(std::min(keys.size(), limit));
  co_return keys;
}

}  // namespace quorumfs
