#include "io/disk/disk_job_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace quorumfs {
namespace {

using enum DiskJobClass;

constexpr Duration kRequestDuration = 7ms;

// Four threads in front of a device that serves one request at a time, in arrival order.
class DiskJobQueueTest : public testing::Test {
 protected:
  // Each job makes `request_count` requests in turn, and is then added again.
  void add_jobs(DiskJobClass job_class, int job_count, int request_count = 1) {
    request_counts_[job_class] = request_count;
    for (int i = 0; i < job_count; ++i) add_job(job_class);
  }

  // Returns the class of the request.
  DiskJobClass serve_next_request() {
    while (running_jobs_.size() < std::min<size_t>(queue_.get_job_count(), 4)) {
      const DiskJobClass job_class = queue_.start_next_job(now_).job_class;
      running_jobs_.emplace_back(job_class, request_counts_[job_class]);
    }
    const auto [job_class, request_count] = running_jobs_.front();
    running_jobs_.pop_front();
    now_ += kRequestDuration;
    if (request_count > 1) {
      running_jobs_.emplace_back(job_class, request_count - 1);
    } else {
      queue_.finish_job(job_class, now_);
      add_job(job_class);
    }
    return job_class;
  }

  // Returns each class's share of the device's time.
  std::map<DiskJobClass, double> measure_shares(Duration duration) {
    std::map<DiskJobClass, double> shares;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      shares[serve_next_request()] += to_seconds(kRequestDuration) / to_seconds(duration);
    return shares;
  }

 private:
  void add_job(DiskJobClass job_class) {
    queue_.add_job({job_class, [] {}}, now_);
  }

  DiskJobQueue queue_;
  TimePoint now_;
  std::map<DiskJobClass, int> request_counts_;
  // With their remaining requests.
  std::deque<std::pair<DiskJobClass, int>> running_jobs_;
};

TEST_F(DiskJobQueueTest, SharesFollowTheWeightsWhateverTheQueueLengths) {
  add_jobs(kWrite, 10);
  add_jobs(kClientRead, 1000);
  add_jobs(kBackgroundRead, 100);
  auto shares = measure_shares(10s);
  EXPECT_NEAR(shares[kWrite], 4.0 / 8, 0.02);
  EXPECT_NEAR(shares[kClientRead], 3.0 / 8, 0.02);
  EXPECT_NEAR(shares[kBackgroundRead], 1.0 / 8, 0.02);
}

TEST_F(DiskJobQueueTest, LongBackgroundReadsAreChargedForTheirTime) {
  add_jobs(kClientRead, 100);
  add_jobs(kBackgroundRead, 100, /*request_count=*/10);
  EXPECT_NEAR(measure_shares(20s)[kBackgroundRead], 0.25, 0.03);
}

TEST_F(DiskJobQueueTest, WriteWaitsOnlyForTheReadsThatHaveStarted) {
  add_jobs(kClientRead, 1000);
  measure_shares(1s);
  add_jobs(kWrite, 1);
  int read_count = 0;
  while (serve_next_request() != kWrite) ++read_count;
  EXPECT_LE(read_count, 4);
}

TEST_F(DiskJobQueueTest, ClassThatRanAloneOwesNothing) {
  add_jobs(kBackgroundRead, 100);
  EXPECT_NEAR(measure_shares(1min)[kBackgroundRead], 1, 0.01);
  add_jobs(kClientRead, 100);
  EXPECT_NEAR(measure_shares(2s)[kBackgroundRead], 0.25, 0.03);
}

}  // namespace
}  // namespace quorumfs
