#include "replication/buffered_group_store.h"

#include <gtest/gtest.h>

#include "replication/memory_group_store.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

std::vector<std::string> scan(const GroupStore& store, std::string_view begin, std::string_view end,
                              size_t limit) {
  std::vector<std::string> items;
  store.scan(begin, end, [&](std::string_view key, std::string_view value) {
    items.push_back(fmt::format("{}={}", key, value));
    return items.size() < limit;
  });
  return items;
}

TEST(BufferedGroupStoreTest, MatchesMemoryStoreBeforeDuringAndAfterFlushes) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReplicaStorage storage(host, host.get_disk(), [] { FAIL(); });
  ASSERT_TRUE(is_ok(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0})));
  // Neighbouring prefixes must stay invisible.
  for (const uint64_t data_id : {6, 8}) {
    BufferedGroupStore neighbour(storage, data_id);
    neighbour.put("", "neighbour");
    ASSERT_TRUE(is_ok(storage.get_store().write(neighbour.begin_flush()())));
  }
  BufferedGroupStore store(storage, 7);
  MemoryGroupStore expected;
  UpdateSource flushing_updates;
  const auto draw_key = [&] {
    // Some keys differ only beyond the 24 bytes that the index compares first.
    std::string key(host.get_random_below(2) * 22, 'a');
    for (uint64_t i = host.get_random_below(4); i > 0; --i)
      key += "a\0\xff"[host.get_random_below(3)];
    return key;
  };
  for (int step = 0; step < 20'000; ++step) {
    const std::string key = draw_key();
    if (const uint64_t choice = host.get_random_below(21); choice < 10) {
      if (choice < 5 && !expected.get(key)) {
        store.insert(key, std::to_string(step));
      } else {
        store.put(key, std::to_string(step));
      }
      expected.put(key, std::to_string(step));
    } else if (const std::string new_key = draw_key();
               choice < 16 && key < new_key && !expected.get(new_key)) {
      store.replace(key, new_key, std::to_string(step));
      expected.replace(key, new_key, std::to_string(step));
    } else if (choice < 20) {
      store.erase(key);
      expected.erase(key);
    } else if (flushing_updates) {
      ASSERT_TRUE(is_ok(storage.get_store().write(std::exchange(flushing_updates, nullptr)())));
      store.end_flush();
    } else {
      flushing_updates = store.begin_flush();
    }
    const std::string begin = draw_key();
    const std::string end = draw_key();
    const size_t limit = 1 + host.get_random_below(30);
    ASSERT_EQ(store.get(begin), expected.get(begin));
    ASSERT_EQ(scan(store, begin, end, limit), scan(expected, begin, end, limit));
  }
}

TEST(BufferedGroupStoreTest, InsertedAndErasedKeyIsNotFlushed) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReplicaStorage storage(host, host.get_disk(), [] { FAIL(); });
  ASSERT_TRUE(is_ok(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0})));
  BufferedGroupStore store(storage, 7);
  store.insert("key", "first");
  store.put("key", "second");
  store.replace("key", "longer key", "third");
  EXPECT_EQ(store.get("longer key"), "third");
  store.erase("longer key");
  EXPECT_EQ(store.get_buffered_bytes(), 0);
  EXPECT_TRUE(store.begin_flush()().empty());
}

TEST(BufferedGroupStoreTest, ReadErrorDuringIsolationReachesTheStorageAtItsEnd) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  int failure_count = 0;
  ReplicaStorage storage(host, host.get_disk(), [&] { ++failure_count; });
  ASSERT_TRUE(is_ok(storage.open({.journal_bytes = 256 << 10, .restart_reserve_bytes = 0})));
  host.get_disk().fail_store_reads("replication/store", [](auto) { return true; });
  host.get_disk().set_uncached_keys([](auto) { return true; });
  BufferedGroupStore store(storage, 7, [](auto) { FAIL(); });
  store.begin_isolation();
  EXPECT_EQ(store.get("key"), std::nullopt);
  EXPECT_TRUE(store.has_failed());
  EXPECT_EQ(failure_count, 0);
  EXPECT_EQ(store.end_isolation(), 1);
  EXPECT_EQ(failure_count, 1);
}

}  // namespace
}  // namespace quorumfs
