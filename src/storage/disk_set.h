#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "storage/fragment_store.h"

namespace quorumfs {

struct LocatedFragment {
  FragmentStore* store = nullptr;
  FragmentPointer fragment;
};

// The disks of one node. A fragment lives on one of them, and is found by asking each, so that
// disks can be added, removed and reordered between runs. A failed disk holds nothing.
class DiskSet {
 public:
  explicit DiskSet(Runtime& runtime) : runtime_(runtime) {}

  // All stores, at least one, are added before the first operation.
  void add_store(std::unique_ptr<FragmentStore> store) { stores_.push_back(std::move(store)); }
  const std::vector<std::unique_ptr<FragmentStore>>& get_stores() const { return stores_; }

  // Returns nullopt unless every working disk has the answer in memory. A fragment that no disk
  // holds is assigned to one by available space; the assignment holds once it has bytes.
  std::optional<LocatedFragment> locate_cached_fragment(FragmentKey key);
  // Like locate_cached_fragment(), but reads the indexes if necessary.
  // Errors: kIoError if every disk has failed.
  Task<Result<std::vector<LocatedFragment>>> locate_fragments(std::vector<FragmentKey> keys);
  Task<Result<LocatedFragment>> locate_fragment(FragmentKey key);

  // These are the FragmentStore operations, over all disks.
  Task<Result<void>> write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                 Deadline deadline);
  Task<Result<void>> probe_write_path(SpaceClass space_class, Deadline deadline);
  Task<Result<void>> delete_fragments(std::vector<FragmentKey> keys);
  Task<Result<std::vector<FragmentKey>>> list_fragments(SegmentId first, SegmentId last,
                                                        size_t limit);

 private:
  using Candidates = absl::InlinedVector<LocatedFragment, 4>;

  Result<void> check_health() const;
  LocatedFragment choose_candidate(Candidates candidates);

  Runtime& runtime_;
  std::vector<std::unique_ptr<FragmentStore>> stores_;
};

}  // namespace quorumfs
