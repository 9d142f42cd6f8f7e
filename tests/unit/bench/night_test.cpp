#include "bench/scenarios/night.h"

#include <gmock/gmock.h>

#include "support/result_assertions.h"
#include "unit/bench/memory_target.h"

namespace quorumfs::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

class NightTest : public testing::Test {
 protected:
  Report run_short_night(decltype(&run_night) run_phases = run_night) {
    EventLoop loop;
    Benchmark benchmark(loop, options_, get_memory_factory_creator(file_system_), std::nullopt);
    const Benchmark::Scenario scenario = [this, run_phases](Benchmark& running) {
      return run_phases(running, night_);
    };
    Report report = get_value(loop.run_task(benchmark.run_scenario(scenario)));
    files_ = benchmark.get_files();
    return report;
  }

  Verification verify_files(const std::vector<ExpectedFile>& files) {
    EventLoop loop;
    Benchmark benchmark(loop, options_, get_memory_factory_creator(file_system_), std::nullopt);
    return get_value(loop.run_task(benchmark.run_verification(files))).verification;
  }

  static OperationStatistics get_writes(const Report& report) {
    return summarize_phases(report).at(0).total.operations.at("write");
  }

  // Includes the operations that start after the last phase.
  static Interval get_total(const Report& report) {
    Interval total;
    for (const Interval& interval : report.intervals) total.merge(interval);
    return total;
  }

  MemoryFileSystem file_system_;
  BenchmarkOptions options_{.thread_count = 2, .warmup_seconds = 0, .show_progress = false};
  NightScenarioOptions night_{.load = {.rate = 3000, .scratch_fraction = 0.3},
                              .duration_seconds = 1};
  std::vector<ExpectedFile> files_;
};

TEST_F(NightTest, CorrectTargetPassesAndItsFilesAreRemoved) {
  night_.load.read_fraction = 0.5;
  night_.load.tail_fraction = 0.5;
  night_.load.retention_seconds = 0.3;
  night_.load.client_crash_interval_seconds = 0.03;
  const Report report = run_short_night();
  EXPECT_THAT(report.verification.failures, testing::IsEmpty());
  EXPECT_GT(report.verification.bytes, 0);
  EXPECT_GT(report.verification.absent_file_count, 0);
  EXPECT_GT(get_total(report).operations.at("tail").bytes, 0);
  EXPECT_GT(report.counters.at("crashed_clients"), 0);
  EXPECT_GT(get_writes(report).errors.at("file_gone"), 0);
  EXPECT_TRUE(file_system_.files.empty());
}

TEST_F(NightTest, RefusedWritesThatAreInvisiblePass) {
  file_system_.write_fault = WriteFault::kRefuseWrite;
  const Report report = run_short_night();
  EXPECT_THAT(report.verification.failures, testing::IsEmpty());
  EXPECT_GT(report.verification.refused_write_count, 0);
  EXPECT_GT(get_writes(report).errors.at("unavailable"), 0);
}

TEST_F(NightTest, UnknownWritesPassWhetherAppliedOrNot) {
  file_system_.write_fault = WriteFault::kReportUnknown;
  const Report report = run_short_night();
  EXPECT_THAT(report.verification.failures, testing::IsEmpty());
  EXPECT_GT(get_writes(report).errors.at("outcome_unknown"), 0);
}

TEST_F(NightTest, WriteAfterAcknowledgedDeleteFails) {
  file_system_.accepts_writes_after_delete = true;
  EXPECT_THAT(run_short_night().verification.failures,
              Contains(HasSubstr("succeeded after the delete")));
}

TEST_F(NightTest, ReappearingFileFails) {
  file_system_.keeps_deleted_files = true;
  EXPECT_THAT(run_short_night().verification.failures,
              Contains(HasSubstr("exists after its delete")));
}

// A closed loop would record one long write per client; an open loop records every arrival.
TEST_F(NightTest, StallDelaysEveryArrivalInIt) {
  file_system_.stall_duration = 1500ms;
  const OperationStatistics writes = get_writes(run_short_night());
  EXPECT_GT(writes.latency.get_count(), 100);
  EXPECT_GT(writes.latency.get_quantile_us(0.5), 400'000);
}

TEST_F(NightTest, WaitForALogCountsInTheWriteButNotInItsCall) {
  file_system_.creation_delay = 1500ms;
  night_.load.logs_per_client = 1;
  const auto operations =
      summarize_phases(run_short_night(), {{"all", 0, 3600}}).at(0).total.operations;
  const Histogram& write_latency = operations.at("write").latency;
  EXPECT_GT(write_latency.get_quantile_us(0.5), 400'000);
  EXPECT_LT(operations.at("write_call").latency.get_quantile_us(0.5),
            write_latency.get_quantile_us(0.5) - 400'000);
}

TEST_F(NightTest, WriteCallIncludesAStallAndItsErrors) {
  file_system_.stall_duration = 1500ms;
  file_system_.write_fault = WriteFault::kReportUnknown;
  const Interval total = get_total(run_short_night());
  const OperationStatistics& calls = total.operations.at("write_call");
  EXPECT_EQ(calls.errors, total.operations.at("write").errors);
  EXPECT_GT(calls.latency.get_max_us(), 400'000);
  EXPECT_GT(calls.error_latency.get_max_us(), 400'000);
}

TEST_F(NightTest, WriteRefusalExcludesFileGone) {
  file_system_.write_fault = WriteFault::kRefuseWrite;
  night_.load.scratch_fraction = 1;
  const Interval total = get_total(run_short_night());
  auto expected_errors = total.operations.at("write_call").errors;
  EXPECT_EQ(expected_errors.erase("file_gone"), 1);
  EXPECT_EQ(total.operations.at("write_refusal").errors, expected_errors);
}

TEST_F(NightTest, WriteGapEndsAtEachAcknowledgementAndAtTheEndOfTheLoad) {
  file_system_.write_fault = WriteFault::kRefuseWrite;
  const Report report = run_short_night();
  const Interval total = get_total(report);
  EXPECT_EQ(total.operations.at("write_gap").latency.get_count(),
            total.operations.at("write").latency.get_count() + report.client_count);
}

TEST_F(NightTest, WriteGapThatBeginsInTheWarmupCountsFromSecondZero) {
  options_.warmup_seconds = 0.3;
  file_system_.creation_delay = 1500ms;
  EXPECT_GE(get_total(run_short_night()).operations.at("write_gap").latency.get_max_us(),
            1'000'000);
}

TEST_F(NightTest, OverloadLowersTheArrivalRateInItsSecondPhase) {
  night_.recovery_rate = night_.load.rate / 4;
  const std::vector<PhaseSummary> phases = summarize_phases(run_short_night(run_overload));
  const auto count_arrivals = [&](size_t phase_index) {
    return static_cast<double>(
        phases.at(phase_index).total.operations.at("start_delay").latency.get_count());
  };
  EXPECT_NEAR(count_arrivals(1) / count_arrivals(0), 0.25, 0.1);
}

TEST_F(NightTest, EachRateStepAppliesUntilTheNext) {
  night_.duration_seconds = 3;
  night_.load.rate_steps = {{1, night_.load.rate / 4}, {2, night_.load.rate / 2}};
  const Report report = run_short_night();
  const auto count_arrivals = [&](size_t second) {
    return static_cast<double>(
        report.intervals.at(second).operations.at("start_delay").latency.get_count());
  };
  EXPECT_NEAR(count_arrivals(1) / count_arrivals(0), 0.25, 0.1);
  EXPECT_NEAR(count_arrivals(2) / count_arrivals(0), 0.5, 0.1);
}

TEST_F(NightTest, TailDetectsAReaderThatMissesAcknowledgedWrites) {
  file_system_.reads_end_at_initial_size = true;
  EXPECT_THAT(run_short_night().verification.failures, testing::IsEmpty());
  night_.load.tail_fraction = 1;
  EXPECT_THAT(run_short_night().verification.failures,
              Contains(testing::ContainsRegex("tail: .* is missing")));
}

TEST_F(NightTest, TailDetectsAPartialWrite) {
  file_system_.write_fault = WriteFault::kTearUnknownWrite;
  night_.load.tail_fraction = 1;
  options_.skip_verification = true;
  EXPECT_THAT(run_short_night().verification.failures,
              Contains(testing::ContainsRegex("tail: .* a partial write")));
}

TEST_F(NightTest, InterruptedVerificationCountsTheSkippedFiles) {
  EventLoop loop;
  Benchmark benchmark(loop, options_, get_memory_factory_creator(file_system_), std::nullopt);
  benchmark.interrupt();
  const Report report = get_value(loop.run_task(benchmark.run_verification({{"/a"}, {"/b"}})));
  EXPECT_EQ(report.counters.at("unverified_files"), 2);
  EXPECT_EQ(report.verification.absent_file_count, 0);
}

TEST_F(NightTest, ManifestVerifiesInALaterRunUntilAFileIsLost) {
  options_.keep_files = true;
  const Report first_report = run_short_night();
  const auto verify_manifest = [&] {
    return verify_files(get_value(parse_manifest(format_manifest(files_))));
  };
  EXPECT_EQ(verify_manifest().bytes, first_report.verification.bytes);
  EXPECT_EQ(verify_manifest().failure_count, 0);
  file_system_.files.erase(file_system_.files.begin());
  EXPECT_EQ(verify_manifest().failure_count, 1);
}

class WriteFaultTest : public NightTest,
                       public testing::WithParamInterface<std::pair<WriteFault, std::string>> {};

TEST_P(WriteFaultTest, IsDetectedAndTheFilesAreKept) {
  file_system_.write_fault = GetParam().first;
  std::vector<std::string> failures = run_short_night().verification.failures;
  EXPECT_FALSE(failures.empty());
  // A report lists only its first failures, and logs are verified last. A lost write is reported as
  // missing in every log, but in another file only if it is that file's last write.
  std::erase_if(files_, [](const ExpectedFile& file) { return !file.is_log; });
  std::ranges::copy(verify_files(files_).failures, std::back_inserter(failures));
  EXPECT_THAT(failures, Contains(testing::ContainsRegex(GetParam().second)));
  EXPECT_FALSE(file_system_.files.empty());
}

INSTANTIATE_TEST_SUITE_P(
    Faults, WriteFaultTest,
    testing::Values(std::pair{WriteFault::kLoseWrite, "is missing"},
                    std::pair{WriteFault::kApplyRefusedWrite, "was refused but is visible"},
                    std::pair{WriteFault::kApplyTwice, "is present twice"},
                    std::pair{WriteFault::kFlipBit, "has wrong bytes"},
                    std::pair{WriteFault::kTearUnknownWrite, "a partial write|has wrong bytes"},
                    std::pair{WriteFault::kReportFileGone, "but the file was not deleted"}),
    [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace quorumfs::bench
