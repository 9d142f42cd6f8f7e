// Bits that change while a shard is in a node's memory.
#include <gmock/gmock.h>

#include "storage/fragment_store.h"
#include "storage_cluster.h"

namespace quorumfs {
namespace {

class MemoryFaultTest : public testing::Test {
 protected:
  MemoryFaultTest() { open_store(); }

  void open_store() {
    fragment.reset();
    store.reset();
    store = get_value(FragmentStore::open(host, host.get_disk(), 0, 1, options, directory,
                                          [this](SegmentId, bool) { ++damage_report_count; }));
    fragment = get_value(simulator.run_task(host, store->load_fragments({kKey}))).front();
  }

  Task<Result<void>> write_piece(DataPiece piece) {
    return store->write_bytes(fragment, std::move(piece), SpaceClass::kClient, kNoDeadline);
  }

  void write_range(Range range) {
    get_value(
        simulator.run_task(host, write_piece({range.begin, get_expected_bytes(kKey, range)})));
  }

  Result<Buffer> read_range(Range range) {
    return simulator.run_task(
        host, store->read_ranges(fragment, RangeSet(range), CacheMode::kUsePageCache));
  }

  void flip_pending_bit(uint64_t offset) {
    *fragment->get_pending_data().get_pieces({offset, offset + 1}).at(0).bytes.get_mutable_data() ^=
        1;
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.get_host("node");
  StorageOptions options{.journal_bytes = 256 << 10};
  int damage_report_count = 0;
  FragmentDirectory directory;
  std::unique_ptr<FragmentStore> store;
  FragmentPointer fragment;
};

TEST_F(MemoryFaultTest, ShardThatChangedBeforeItsWriteIsRefused) {
  write_range({0, 100});
  // The second range overlaps present bytes.
  for (const Range range : {Range{100, 200}, Range{0, 200}}) {
    DataPiece piece(range.begin, get_expected_bytes(kKey, range));
    piece.bytes.get_mutable_data()[range.get_length() - 1] ^= 1;
    EXPECT_TRUE(is_error(simulator.run_task(host, write_piece(piece)), ErrorCode::kCorruption));
  }
  EXPECT_EQ(fragment->get_ranges(), RangeSet({0, 100}));
}

TEST_F(MemoryFaultTest, ReadOfChangedPendingBytesFailsAndDropsThem) {
  write_range({0, 1000});
  flip_pending_bit(500);
  EXPECT_TRUE(is_error(read_range({0, 1000}), ErrorCode::kCorruption));
  EXPECT_EQ(store->get_durable_ranges(*fragment), RangeSet());
  EXPECT_EQ(damage_report_count, 1);
}

TEST_F(MemoryFaultTest, CheckpointDropsChangedPendingBytes) {
  // A partial block, a copied shard and a referenced one.
  for (const uint64_t length : {1000, 10'000, 40'000}) {
    write_range({0, length});
    flip_pending_bit(500);
    simulator.run_for(2 * options.checkpoint_interval);
    EXPECT_TRUE(is_error(read_range({500, 501}), ErrorCode::kRangeMissing)) << "length=" << length;
  }
  EXPECT_EQ(damage_report_count, 3);
}

TEST_F(MemoryFaultTest, ShardThatChangesBeforeItsDirectWriteIsNotAcknowledged) {
  host.get_disk().set_injected_delay(10ms);
  Callback flip_bit([&] { flip_pending_bit(50'000); });
  host.schedule_at(flip_bit, host.get_time() + 1ms);
  const DataPiece piece(0, get_expected_bytes(kKey, {0, 100'000}));
  EXPECT_TRUE(is_error(simulator.run_task(host, write_piece(piece)), ErrorCode::kAborted));
  open_store();
  EXPECT_TRUE(is_error(read_range({50'000, 50'001}), ErrorCode::kRangeMissing));
}

TEST_F(MemoryFaultTest, RestartSkipsRecordThatChangedBeforeItsBatchHadAChecksum) {
  write_range({0, 100});
  fragment.reset();
  store.reset();
  {
    const auto journal =
        get_value(Journal::open(host, host.get_disk(), "storage/journal", options.journal_bytes,
                                [](const JournalRecord&) { return Result<void>(); }));
    const FragmentRecordHeader header{kKey.segment_id, 100, 105, kKey.shard_index};
    const uint64_t sequence = journal->append_record(
        {{reinterpret_cast<const char*>(&header), sizeof header}, "shard", "CRC?"});
    get_value(simulator.run_task(host, journal->wait_until_durable(sequence, kNoDeadline)));
  }
  open_store();
  EXPECT_EQ(store->get_durable_ranges(*fragment), RangeSet({0, 100}));
}

TEST(PendingDataTest, RemainderOfChangedRunFailsItsChecksum) {
  for (const bool is_changed : {false, true}) {
    PendingData pending_data;
    pending_data.add_piece({0, get_expected_bytes(kKey, {0, 1000})});
    if (is_changed)
      pending_data.get_pieces(kWholeFragment).at(0).bytes.get_mutable_data()[900] ^= 1;
    pending_data.remove_range({100, 200});
    EXPECT_NE(pending_data.get_pieces({900, 901}).at(0).is_intact(), is_changed);
  }
}

}  // namespace
}  // namespace quorumfs
