#pragma once

#include "protocol/controller_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {

// For tests that bound the number of background requests (B4). The parameter is the seed.
class RequestCountFixture : public MaintenanceFixture,
                            public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kSegmentBytes = 50'000;

  RequestCountFixture() : MaintenanceFixture(GetParam()) {
    options_.node.maintenance.is_compaction_enabled = false;
    options_.node.controller.epoch_interval = 24h;
  }

  // Appends to the file "file", through a new client.
  void write_segments(int segment_count) {
    ClientOptions client_options;
    client_options.data_path.segment_bytes = kSegmentBytes;
    writer_ = cluster_->connect_client("writer", client_options);
    for (int i = 0; i < segment_count; ++i) {
      append_to_file("file", kSegmentBytes);
      // The write that finds a segment full starts its replacement.
      append_to_file("file", 1);
      simulator_.run_for(10ms);
    }
    writer_.reset();
  }

  // Returns how many requests of `method` all nodes have received since the previous call.
  int take_request_count(const std::string& method) {
    const auto count =
        static_cast<int>(get_metric(fmt::format("rpc_requests_total{{method=\"{}\"}}", method)));
    return count - std::exchange(request_counts_[method], count);
  }

 private:
  std::map<std::string, int> request_counts_;
};

}  // namespace quorumfs
