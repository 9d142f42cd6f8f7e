#include "io/disk/journal.h"

#include <gmock/gmock.h>

#include <set>

#include "simulation/simulator.h"
#include "support/disk_faults.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr char kPath[] = "journal";

struct JournalHarness {
  explicit JournalHarness(uint64_t seed = 1) : simulator(seed) { get_value(reopen()); }

  Result<void> reopen() {
    journal.reset();
    records.clear();
    sequences.clear();
    sequences_after_gaps.clear();
    QFS_ASSIGN_OR_RETURN(journal, Journal::open(host, disk, kPath, kMinJournalBytes,
                                                [&](const JournalRecord& record) {
                                                  records.emplace_back(record.bytes);
                                                  sequences.push_back(record.sequence);
                                                  if (record.follows_gap)
                                                    sequences_after_gaps.push_back(record.sequence);
                                                  return Result<void>();
                                                }));
    return {};
  }

  Result<void> wait_until_durable(uint64_t sequence) {
    return simulator.run_task(host, journal->wait_until_durable(sequence, host.get_time() + 1s));
  }

  // Each call writes its own batch.
  void write_record(std::string_view bytes) {
    get_value(wait_until_durable(journal->append_record({bytes})));
  }

  void release_records(uint64_t sequence) {
    get_value(simulator.run_task(host, journal->release_records(sequence)));
  }

  void corrupt_ring_block(uint64_t block_index, uint64_t offset) {
    flip_bit(disk, kPath, kJournalRingOffset + block_index * kJournalBlockBytes + offset);
  }

  Simulator simulator;
  SimulatedHost& host = simulator.get_host("node");
  SimulatedDisk& disk = host.get_disk();
  std::unique_ptr<Journal> journal;
  // What the last reopen() replayed.
  std::vector<std::string> records;
  std::vector<uint64_t> sequences;
  std::vector<uint64_t> sequences_after_gaps;
};

class JournalTest : public testing::Test, public JournalHarness {};

TEST_F(JournalTest, ReplaysUnreleasedRecordsInOrder) {
  journal->append_record({"released"});
  journal->append_record({"two ", "parts"});
  write_record("");
  write_record("last");
  release_records(1);
  ASSERT_TRUE(is_ok(reopen()));
  EXPECT_THAT(records, ElementsAre("two parts", "", "last"));
  EXPECT_THAT(sequences, ElementsAre(2, 3, 4));
  EXPECT_EQ(journal->append_record({"next"}), 5);
}

TEST_F(JournalTest, RecordsOfOneLoopIterationShareOneWrite) {
  // A durable write counts as two operations.
  disk.fail_after(2);
  for (int i = 0; i < 100; ++i) journal->append_record({"record"});
  EXPECT_TRUE(is_ok(wait_until_durable(100)));
  EXPECT_EQ(journal->get_queued_bytes(), 0);
}

TEST_F(JournalTest, RecordsOfEarlierLapsAreNotReplayed) {
  for (int i = 0; i < 50; ++i) {
    write_record("old");
    release_records(journal->get_last_sequence());
  }
  ASSERT_TRUE(is_ok(reopen()));
  EXPECT_THAT(records, IsEmpty());
  EXPECT_EQ(journal->get_last_sequence(), 50);
}

TEST_F(JournalTest, FullRingDelaysRecordsUntilRelease) {
  const std::string bytes(journal->get_max_record_bytes(), 'x');
  for (int i = 0; i < 6; ++i) journal->append_record({bytes});
  EXPECT_TRUE(is_error(wait_until_durable(6), ErrorCode::kDeadlineExceeded));
  EXPECT_TRUE(journal->is_checkpoint_needed());
  release_records(journal->get_durable_sequence());
  EXPECT_TRUE(is_ok(wait_until_durable(6)));
}

TEST_F(JournalTest, CheckpointThresholdVariesBetweenAThirdAndHalfOfTheRing) {
  constexpr int kRingBlockCount = (kMinJournalBytes - kJournalRingOffset) / kJournalBlockBytes;
  std::set<int> block_counts;
  for (int i = 0; i < 30; ++i) {
    int block_count = 0;
    for (; !journal->is_checkpoint_needed(); ++block_count) write_record("one block");
    block_counts.insert(block_count);
    release_records(journal->get_last_sequence());
  }
  EXPECT_GT(block_counts.size(), 1);
  EXPECT_GE(*block_counts.begin(), kRingBlockCount / 3);
  EXPECT_LE(*block_counts.rbegin(), kRingBlockCount / 2);
}

TEST_F(JournalTest, NoRecordBecomesDurableAfterFailedWrite) {
  write_record("durable");
  disk.fail_after(1);
  EXPECT_TRUE(is_error(wait_until_durable(journal->append_record({"a"})), ErrorCode::kIoError));
  disk.fail_after(UINT64_MAX);
  EXPECT_TRUE(is_error(wait_until_durable(journal->append_record({"b"})), ErrorCode::kIoError));
  EXPECT_TRUE(is_ok(wait_until_durable(1)));
}

TEST_F(JournalTest, CorruptionBeforeValidBatchIsReportedAsGap) {
  for (const char* bytes : {"a", "b", "c", "d", "e"}) write_record(bytes);
  corrupt_ring_block(1, offsetof(JournalBatchHeader, position));
  corrupt_ring_block(3, sizeof(JournalBatchHeader) + sizeof(uint32_t));
  ASSERT_TRUE(is_ok(reopen()));
  EXPECT_THAT(records, ElementsAre("a", "c", "e"));
  EXPECT_THAT(sequences_after_gaps, ElementsAre(3, 5));
}

TEST_F(JournalTest, TornLastBatchIsDiscardedAndOverwritten) {
  write_record("a");
  write_record(std::string(10'000, 'b'));
  corrupt_ring_block(2, 0);
  ASSERT_TRUE(is_ok(reopen()));
  write_record("c");
  ASSERT_TRUE(is_ok(reopen()));
  EXPECT_THAT(records, ElementsAre("a", "c"));
  EXPECT_THAT(sequences_after_gaps, IsEmpty());
}

TEST_F(JournalTest, EitherSuperblockCopySuffices) {
  write_record("a");
  write_record("b");
  release_records(1);
  for (const uint64_t offset : {uint64_t{0}, kJournalBlockBytes}) {
    flip_bit(disk, kPath, offset + offsetof(JournalSuperblock, released_sequence));
    ASSERT_TRUE(is_ok(reopen()));
    EXPECT_THAT(records, ElementsAre("b"));
  }
}

TEST_F(JournalTest, TwoDamagedSuperblocksAreRefused) {
  flip_bit(disk, kPath, offsetof(JournalSuperblock, journal_id));
  flip_bit(disk, kPath, kJournalBlockBytes + offsetof(JournalSuperblock, journal_id));
  EXPECT_TRUE(is_error(reopen(), ErrorCode::kCorruption));
}

TEST_F(JournalTest, UnknownVersionIsRefused) {
  flip_bit(disk, kPath, offsetof(JournalSuperblock, version));
  flip_bit(disk, kPath, kJournalBlockBytes + offsetof(JournalSuperblock, version));
  const Result<void> result = reopen();
  ASSERT_TRUE(is_error(result, ErrorCode::kUnsupportedVersion));
  EXPECT_THAT(result.error().message, HasSubstr("version is 17"));
}

TEST_F(JournalTest, SizeBelowMinimumIsRefused) {
  EXPECT_TRUE(is_error(Journal::open(host, disk, "other", 4096, {}), ErrorCode::kInvalidArgument));
}

struct History {
  std::map<uint64_t, std::string> records;
  uint64_t requested_release = 0;
  uint64_t completed_release = 0;
};

Task<void> append_random_records(JournalHarness& harness, History& history) {
  SimulatedHost& host = harness.host;
  while (true) {
    const size_t limit =
        host.get_random_below(4) == 0 ? harness.journal->get_max_record_bytes() : 99;
    std::string bytes(host.get_random_below(limit + 1), '\0');
    std::ranges::generate(bytes, std::minstd_rand(host.get_random()));
    const uint64_t sequence = harness.journal->append_record({bytes});
    history.records[sequence] = std::move(bytes);
    co_await host.sleep_for(host.add_jitter(100us));
  }
}

Task<void> release_random_records(JournalHarness& harness, History& history) {
  while (true) {
    co_await harness.journal->wait_until_checkpoint_needed(harness.host.get_time() + 2ms);
    const uint64_t last_sequence = harness.journal->get_last_sequence();
    const uint64_t sequence =
        last_sequence - harness.host.get_random_below(std::min<uint64_t>(last_sequence, 8) + 1);
    history.requested_release = std::max(history.requested_release, sequence);
    get_value(co_await harness.journal->release_records(sequence));
    history.completed_release = std::max(history.completed_release, sequence);
    co_await harness.host.sleep_for(50us);
  }
}

TEST(JournalCrashTest, ReplayIsContiguousAndIncludesEveryDurableRecord) {
  for (const uint64_t seed : get_test_seeds(100)) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    JournalHarness harness(seed);
    History history;
    for (int crash = 0; crash < 30; ++crash) {
      {
        TaskScope tasks(harness.host);
        tasks.spawn(append_random_records(harness, history));
        tasks.spawn(release_random_records(harness, history));
        harness.simulator.run_for(1us * harness.host.get_random_below(4000));
      }
      const uint64_t durable_sequence = harness.journal->get_durable_sequence();
      harness.journal.reset();
      if (harness.host.get_random_below(4) != 0) harness.disk.lose_power();
      ASSERT_TRUE(is_ok(harness.reopen()));

      const uint64_t last_sequence = harness.journal->get_last_sequence();
      const uint64_t released_sequence = last_sequence - harness.sequences.size();
      ASSERT_GE(last_sequence, durable_sequence);
      ASSERT_GE(released_sequence, history.completed_release);
      ASSERT_LE(released_sequence, history.requested_release);
      ASSERT_THAT(harness.sequences_after_gaps, IsEmpty());
      for (size_t i = 0; i < harness.sequences.size(); ++i) {
        ASSERT_EQ(harness.sequences[i], released_sequence + 1 + i);
        ASSERT_TRUE(harness.records[i] == history.records.at(harness.sequences[i]));
      }
      history.records.erase(history.records.upper_bound(last_sequence), history.records.end());
      history.requested_release = history.completed_release = released_sequence;
    }
  }
}

}  // namespace
}  // namespace quorumfs
