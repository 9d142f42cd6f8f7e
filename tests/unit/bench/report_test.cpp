#include "bench/report.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "support/result_assertions.h"

namespace quorumfs::bench {
namespace {

// Has one write of `latency` in each of 4 seconds.
Report make_report(double start_time, Duration latency) {
  Report report{.scenario = "night", .start_time = start_time, .client_count = 3};
  report.intervals.resize(4);
  for (Interval& interval : report.intervals) {
    interval.operations["write"].latency.record(latency);
    interval.operations["write"].errors["file_gone"] = 2;
    interval.client_cpu_seconds = 0.5;
    interval.client_memory_bytes = 100;
  }
  report.phases = {{"night", 0, 4}};
  return report;
}

TEST(HistogramTest, MergedQuantilesAreAtMostOnePercentAboveExactOnes) {
  std::mt19937_64 random_engine(1);
  std::lognormal_distribution<double> distribution(7, 2);
  std::vector<uint64_t> latencies_us;
  Histogram histogram;
  Histogram other;
  for (int i = 0; i < 20'000; ++i) {
    latencies_us.push_back(std::llround(distribution(random_engine)));
    (i % 3 == 0 ? other : histogram).record(std::chrono::microseconds(latencies_us.back()));
  }
  histogram.merge(other);
  std::ranges::sort(latencies_us);
  for (const double quantile : {0.01, 0.5, 0.99, 0.999, 1.0}) {
    const uint64_t exact_us = latencies_us[std::ceil(quantile * 20'000) - 1];
    EXPECT_GE(histogram.get_quantile_us(quantile), exact_us);
    EXPECT_LE(histogram.get_quantile_us(quantile), exact_us * 1.008);
  }
  EXPECT_EQ(histogram.get_max_us(), latencies_us.back());
}

TEST(ReportTest, MergeAlignsByStartTime) {
  Report merged = make_report(1002.1, 1ms);
  Report earlier = make_report(1000, 9ms);
  earlier.verification.add_failure("lost");
  ASSERT_TRUE(is_ok(merged.merge(get_value(parse_report(format_report_as_json(earlier))))));

  std::vector<uint64_t> write_counts;
  write_counts.reserve(merged.intervals.size());
  for (const Interval& interval : merged.intervals) {
    write_counts.push_back(interval.operations.at("write").latency.get_count());
  }
  EXPECT_EQ(write_counts, (std::vector<uint64_t>{1, 1, 2, 2, 1, 1}));
  EXPECT_EQ(merged.client_count, 6);
  EXPECT_EQ(merged.verification.failure_count, 1);
  const PhaseSummary summary = summarize_phases(merged).at(0);
  EXPECT_EQ(summary.find_operation("write")->latency.get_max_us(), 9000);
  EXPECT_EQ(summary.find_operation("write")->errors.at("file_gone"), 12);
  EXPECT_EQ(summary.total.client_memory_bytes, 200);
}

TEST(ReportTest, ReportWithoutWriteCallsMergesWithOneThatHasThem) {
  Report merged = get_value(parse_report(format_report_as_json(make_report(1000, 9ms))));
  Report newer = make_report(1000, 5ms);
  newer.intervals[2].operations["write_call"].latency.record(3ms);
  ASSERT_TRUE(is_ok(merged.merge(get_value(parse_report(format_report_as_json(newer))))));
  EXPECT_EQ(summarize_phases(merged).at(0).find_operation("write_call")->latency.get_max_us(),
            3000);
}

TEST(ReportTest, FileGoneIsExpectedUnlessTheVerificationFailed) {
  Report report = make_report(1000, 1ms);
  EXPECT_THAT(format_report_as_text(report), testing::HasSubstr("refusals: 8 file_gone (expected"));
  report.intervals[0].operations["write"].errors["unavailable"] = 1;
  EXPECT_THAT(format_report_as_text(report), testing::HasSubstr("errors: 8 file_gone (expected"));
  report.verification.add_failure("the file was not deleted");
  EXPECT_THAT(format_report_as_text(report), testing::HasSubstr("errors: 8 file_gone, 1 unav"));
}

TEST(ReportTest, MergeRefusesUnrelatedRuns) {
  Report report = make_report(1000, 1ms);
  EXPECT_TRUE(is_error(report.merge(make_report(1e9, 1ms)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(report.merge({.scenario = "append"}), ErrorCode::kInvalidArgument));
}

TEST(ReportTest, RepeatedPhaseSumsInterpolatedServerCpuTime) {
  Report report = make_report(1000, 1ms);
  report.phases = {{"healthy", 0, 1}, {"slow", 1, 3}, {"healthy", 3, 4}};
  report.cluster_samples = {{0, {{kServerCpuSeconds, 0}, {"debt", 0}}},
                            {2, {{kServerCpuSeconds, 2}, {"debt", 7}}},
                            {4, {{kServerCpuSeconds, 8}, {"debt", 3}}}};
  const PhaseSummary healthy = summarize_phases(report).at(0);
  EXPECT_EQ(healthy.duration_seconds, 2);
  EXPECT_EQ(healthy.get_server_cpu_us_per_write(), (1 + 3) * 1e6 / 2);
  EXPECT_EQ(healthy.get_client_cpu_us_per_write(), 0.5e6);
  EXPECT_EQ(healthy.cluster_values.at("debt"), 7);
}

TEST(ReportTest, UnknownVersionAndMalformedTextAreRefused) {
  const std::string text = format_report_as_json(make_report(1000, 1ms));
  EXPECT_TRUE(is_error(
      parse_report(absl::StrReplaceAll(text, {{"\"format_version\":1", "\"format_version\":2"}})),
      ErrorCode::kUnsupportedVersion));
  EXPECT_TRUE(is_error(parse_report(text.substr(0, 100)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(parse_report("[]"), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace quorumfs::bench
