// Queries of many inodes that are not in the store's cache.
#include "metadata_cluster.h"

namespace quorumfs {
namespace {

class SlowQueryTest : public testing::Test, public MetadataCluster {
 protected:
  // Returns the highest latency of the appends beside one query of kMaxPageLength deleted inodes,
  // each of which takes a disk read of `read_latency`.
  Duration measure_append_latency(Duration read_latency) {
    const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "file"));
    proto::GetAttributesRequest request;
    std::vector<std::string> inode_keys;
    for (int index = 0; index < kMaxPageLength; ++index) {
      const InodeId inode_id = mutate_inode(make_create(kRootInodeId, "scratch")).inode_id();
      get_value(mutate(make_remove(kRootInodeId, "scratch")));
      request.add_inode_ids(inode_id);
      inode_keys.push_back(encode_key(keys::kInodeTag, inode_id));
    }
    simulator.run_for(10s);
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      get_host(node_id).get_disk().set_injected_delay(read_latency);
      get_host(node_id).get_disk().set_uncached_keys([inode_keys](std::string_view stored_key) {
        return std::ranges::any_of(inode_keys,
                                   [&](const auto& key) { return stored_key.ends_with(key); });
      });
    }
    MetadataClient& reader = get_client(1);
    const auto send_query = [&]() -> Task<void> {
      std::ignore = co_await reader.group_client.call(
          0, kGetAttributes, request, reader.host.get_time() + 2s, {.is_read_only = true});
    };
    TaskScope query(reader.host);
    query.spawn(send_query());
    Duration highest_latency{0};
    while (query.get_task_count() > 0) {
      const TimePoint start_time = simulator.get_time();
      get_value(mutate(make_append(file, make_extent(1))));
      highest_latency = std::max<Duration>(highest_latency, simulator.get_time() - start_time);
    }
    return highest_latency;
  }
};

TEST_F(SlowQueryTest, AppendsMeetTheirDeadlineOnSolidStateDisks) {
  EXPECT_LT(measure_append_latency(200us), 2s);
}

TEST_F(SlowQueryTest, AppendsMeetTheirDeadlineOnHardDisks) {
  EXPECT_LT(measure_append_latency(8ms), 2s);
}

TEST_F(SlowQueryTest, RepeatedLargeQueriesSucceedWithoutBlockingAReplica) {
  proto::GetAttributesRequest attributes_request;
  proto::ReadExtentsRequest extents_request;
  for (int index = 0; index < kMaxPageLength + 100; ++index) {
    const auto file = mutate_inode(make_create(kRootInodeId, std::to_string(index)));
    if (index < kMaxPageLength) {
      attributes_request.add_inode_ids(file.inode_id());
    } else {
      extents_request.add_queries()->set_inode_id(file.inode_id());
    }
    get_value(mutate(make_remove(kRootInodeId, std::to_string(index))));
  }
  simulator.run_for(10s);
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    get_host(node_id).get_disk().set_injected_delay(8ms);
    get_host(node_id).get_disk().enable_cold_cache();
  }
  MetadataClient& reader = get_client(1);
  const auto send_query = [&](const auto& method, const auto& request) {
    return simulator.run_task(
        reader.host, reader.group_client.call(0, method, request, reader.host.get_time() + 2s,
                                              {.is_read_only = true}));
  };
  EXPECT_TRUE(is_ok(send_query(kReadExtents, extents_request)));
  // It can time out, but its reads fill the cache.
  std::ignore = send_query(kGetAttributes, attributes_request);
  EXPECT_EQ(get_value(send_query(kGetAttributes, attributes_request)).attributes_size(),
            kMaxPageLength);
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    EXPECT_LT(get_host(node_id).get_metrics().get_values()["raft_disk_reads_total"], 20);
  }
}

}  // namespace
}  // namespace quorumfs
