#include "client_fixture.h"

namespace quorumfs {
namespace {

using WriteMetricsTest = ClientFixture;

TEST_F(WriteMetricsTest, DelayOfTheStorageNodesAppearsOnlyInTheShardRound) {
  constexpr Duration kDelay = 30ms;
  for (int i = kMetadataNodeCount; i < cluster.get_node_count(); ++i)
    cluster.get_host(i).set_network_delay(kDelay);
  get_value(run(*first, first->write_file(file, 0, Buffer::copy_from("line\n"))));

  const auto read_histogram = [&](const std::string& name) {
    return first->get_runtime().get_metrics().get_latency_histogram(name, "").Collect().histogram;
  };
  const auto shards = read_histogram("client_write_shards_seconds");
  const auto commit = read_histogram("client_write_commit_seconds");
  EXPECT_EQ(shards.sample_count, 1);
  EXPECT_EQ(commit.sample_count, 1);
  EXPECT_GE(shards.sample_sum, to_seconds(kDelay));
  EXPECT_GT(commit.sample_sum, 0);
  EXPECT_LT(commit.sample_sum, to_seconds(kDelay));
}

}  // namespace
}  // namespace quorumfs
