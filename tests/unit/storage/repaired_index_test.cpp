#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <array>
#include <filesystem>

#include "io/store/rocksdb_store.h"
#include "storage/fragment_index.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

TEST(RepairedIndexTest, RowsThatAnEarlierReleaseDiscardedAreNotVisited) {
  const std::string directory = fmt::format("repaired-index-test-{}", getpid());
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  std::unique_ptr<KeyValueStore> owned_store = get_value(open_rocksdb_store(directory));
  KeyValueStore& store = *owned_store;
  FragmentIndex index(std::move(owned_store));
  const auto add_fragment = [&](SegmentId segment_id) {
    FragmentIndex::Batch batch;
    batch.put_ranges({segment_id, 0}, RangeSet(Range{0, 4096}));
    get_value(index.commit_batch(batch));
  };
  add_fragment(1);
  get_value(
      store.write(std::array{KeyValueUpdate{KeyValueUpdate::Kind::kDiscardRange, "", "\xff"}}));
  add_fragment(2);
  std::vector<SegmentId> segment_ids;
  get_value(index.visit_fragments(0, 10, [&](FragmentKey key) {
    segment_ids.push_back(key.segment_id);
    return true;
  }));
  EXPECT_THAT(segment_ids, testing::ElementsAre(2));
}

}  // namespace
}  // namespace quorumfs
