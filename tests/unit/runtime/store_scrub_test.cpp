#include "io/store/store_scrub.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

// Has one file, whose verification fails with `error_code` until `end_time`.
struct FailingStore {
  static std::vector<std::string> list_files() { return {"table"}; }
  Result<uint64_t> verify_file(const std::string& name) const {
    if (Runtime::get_current().get_time() >= end_time) return 1;
    return make_error(error_code, "cannot verify {}", name);
  }

  ErrorCode error_code;
  TimePoint end_time;
};

Result<void> scrub_failing_store(ErrorCode error_code, Duration error_duration) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  FailingStore store{error_code, host.get_time() + error_duration};
  return simulator.run_task(
      host, verify_store_files(host.get_disk(), store, [](uint64_t) -> Task<void> { co_return; }));
}

TEST(StoreScrubTest, WaitsForADescriptorWithoutALimit) {
  EXPECT_TRUE(is_ok(scrub_failing_store(ErrorCode::kUnavailable, 10min)));
}

TEST(StoreScrubTest, ReportsOnlyAnIoErrorThatLastsAMinute) {
  EXPECT_TRUE(is_ok(scrub_failing_store(ErrorCode::kIoError, 30s)));
  EXPECT_TRUE(is_error(scrub_failing_store(ErrorCode::kIoError, 10min), ErrorCode::kIoError));
}

}  // namespace
}  // namespace quorumfs
