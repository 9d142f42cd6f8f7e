#include <gtest/gtest.h>

#include "io/disk/journal.h"
#include "simulation/simulator.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

class JournalPacingTest : public testing::Test {
 protected:
  JournalPacingTest() { set_core_count(1); }

  void set_core_count(int core_count) {
    journal->enable_pacing(WritePacer(core_count), [this](TimePoint resume_time) {
      // A write without an interval resumes the input at its end.
      const bool is_resumed = resume_time <= host.get_time();
      paced_write_count += is_resumed ? -1 : 1;
      resumption_count += is_resumed;
      max_input_delay = std::max(max_input_delay, resume_time - host.get_time());
      host.schedule_at(resume_input, resume_time);
    });
  }

  Task<void> write_record(size_t length) {
    const TimePoint start_time = host.get_time();
    if (defers_input && resume_input.is_scheduled()) co_await input_resumed.wait();
    EXPECT_TRUE(
        co_await journal->wait_until_durable(journal->append_record({std::string(length, 'x')})));
    max_latency = std::max(max_latency, host.get_time() - start_time);
  }

  // Appends a record every `interval`, and returns the longest latency.
  Duration write_records(int record_count, Duration interval, size_t length = 100) {
    max_latency = 0s;
    paced_write_count = resumption_count = 0;
    TaskScope writes(host);
    for (int i = 0; i < record_count; ++i) {
      writes.spawn(write_record(length));
      simulator.run_for(interval);
    }
    simulator.run_task(host, writes.join());
    return max_latency;
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("node");
  SimulatedDisk& disk = host.get_disk();
  std::unique_ptr<Journal> journal = get_value(Journal::open(
      host, disk, "journal", 16 << 20, [](const JournalRecord&) { return Result<void>(); }));
  Duration max_latency{0};
  int paced_write_count = 0;
  bool defers_input = false;
  int resumption_count = 0;
  Duration max_input_delay{0};
  WaitQueue input_resumed;
  Callback resume_input{[this] { input_resumed.notify_all(); }};
};

TEST_F(JournalPacingTest, BusyJournalTakesAnEighthOfTheMachine) {
  disk.set_injected_delay(1ms);
  set_core_count(4);
  EXPECT_LT(write_records(10'000, 100us), 4ms);
  EXPECT_NEAR(paced_write_count, 450, 50);
  set_core_count(8);
  write_records(1000, 100us);
  EXPECT_EQ(paced_write_count, 0);
}

TEST_F(JournalPacingTest, FewSmallBatchesDoNotEndThePacing) {
  disk.set_injected_delay(1ms);
  write_records(1000, 100us);
  write_records(3, 4ms);
  EXPECT_EQ(paced_write_count, 3);
}

TEST_F(JournalPacingTest, PacingEndsWithTheLoad) {
  disk.set_injected_delay(1ms);
  write_records(1000, 100us);
  write_records(20, 2ms);
  EXPECT_LT(write_records(100, 2ms), 1500us);
  EXPECT_EQ(paced_write_count, 0);
}

TEST_F(JournalPacingTest, SlowDiskIsNeverIdle) {
  disk.set_injected_delay(10ms);
  EXPECT_LT(write_records(1000, 1ms), 21ms);
}

TEST_F(JournalPacingTest, LongBatchesAreNotPaced) {
  disk.set_injected_delay(1ms);
  write_records(50, 100us, 150'000);
  EXPECT_EQ(paced_write_count, 0);
}

TEST_F(JournalPacingTest, InputThatIsDeferredDuringAWriteJoinsTheNextOne) {
  disk.set_injected_delay(1ms);
  set_core_count(8);
  defers_input = true;
  EXPECT_LT(write_records(1000, 300us), 2800us);
  EXPECT_GT(resumption_count, 200);
}

TEST_F(JournalPacingTest, InputIsNotDeferredForSingleRecordsOrLongBatches) {
  disk.set_injected_delay(1ms);
  set_core_count(8);
  write_records(100, 2ms);
  write_records(100, 300us, 70'000);
  EXPECT_EQ(max_input_delay, 0s);
}

TEST_F(JournalPacingTest, SlowDiskDefersInputForAtMost12Milliseconds) {
  disk.set_injected_delay(1s);
  set_core_count(8);
  write_records(100, 300ms);
  EXPECT_EQ(max_input_delay, 12ms);
}

}  // namespace
}  // namespace quorumfs
