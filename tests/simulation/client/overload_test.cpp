#include "client_fixture.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

// A partition that commits about 100 writes per second, and storage nodes without a limit.
class PartitionOverloadTest : public ClientFixture {
 protected:
  PartitionOverloadTest() : ClientFixture(get_limited_options()) {
    for (int i = 0; i < kMetadataNodeCount; ++i) {
      cluster.get_host(i).get_disk().set_injected_delay(20ms);
    }
  }

  static SimulatedCluster::Options get_limited_options() {
    SimulatedCluster::Options options = get_default_options();
    options.node.replication.max_pending_proposals = 4;
    return options;
  }

  // Returns the share of the stored stripes whose writes succeeded.
  double measure_useful_share(const std::string& host_name, Duration congestion_latency) {
    const auto client = cluster.connect_client(
        host_name, {.data_path = {.congestion_latency = congestion_latency}});
    SimulatedHost& host = simulator.get_host(host_name);
    OpenLoopLoad load(host, [&]() -> Task<Result<void>> {
      QFS_CO_RETURN_IF_ERROR(co_await client->write_file(file, 0, Buffer::copy_from("data")));
      co_return Result<void>{};
    });
    const auto count_stripes = [&] {
      return host.get_metrics().get_values()["client_stripes_total"];
    };
    load.run_for(400, 5s);
    const double initial_stripe_count = count_stripes();
    const WriteCounts counts = load.run_for(400, 10s);
    EXPECT_GT(counts.overloaded_count, counts.success_count);
    return counts.success_count / (count_stripes() - initial_stripe_count);
  }
};

TEST_F(PartitionOverloadTest, ExcessWritesAreRefusedBeforeTheirShardsAreSent) {
  EXPECT_GT(measure_useful_share("third", DataPathOptions().congestion_latency), 0.9);
  EXPECT_LT(measure_useful_share("fourth", 0s), 0.6);
}

}  // namespace
}  // namespace quorumfs
