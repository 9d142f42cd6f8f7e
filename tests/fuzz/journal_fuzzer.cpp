// Opens a journal whose superblock and batches have arbitrary fields and contents, mostly with
// valid checksums. It must be refused, or else accept a new record and replay it.
#include <cstring>

#include "fuzz/fuzzer_entry.h"
#include "io/disk/journal.h"
#include "simulation/simulator.h"

namespace quorumfs {
namespace {

constexpr char kPath[] = "journal";
constexpr uint64_t kRingBytes = kMinJournalBytes - kJournalRingOffset;

template <typename Integer>
Integer consume_field(FuzzedDataProvider& input, Integer plausible_value) {
  return input.ConsumeIntegral<uint8_t>() < 224 ? plausible_value
                                                : input.ConsumeIntegral<Integer>();
}

uint64_t consume_position(FuzzedDataProvider& input) {
  return consume_field(input, input.ConsumeIntegralInRange(0, 40) * kJournalBlockBytes);
}

void write_superblocks(FuzzedDataProvider& input, File& file) {
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    const Buffer block = encode_journal_superblock(
        {.version = consume_field(input, kJournalVersion),
         .journal_id = 1,
         .ring_bytes = consume_field(input, kRingBytes),
         .start_position = consume_position(input),
         .released_sequence = consume_field<uint64_t>(input, input.ConsumeIntegralInRange(0, 9))});
    QFS_CHECK(file.write(offset, block.get_view()));
  }
}

void write_batch(FuzzedDataProvider& input, File& file) {
  std::string batch(sizeof(JournalBatchHeader), '\0');
  while (input.ConsumeBool()) {
    const std::string record = input.ConsumeRandomLengthString(16);
    const auto length = consume_field<uint32_t>(input, record.size());
    batch.append(reinterpret_cast<const char*>(&length), sizeof length).append(record);
  }
  JournalBatchHeader header{.length = consume_field<uint32_t>(input, batch.size()),
                            .journal_id = 1,
                            .position = consume_position(input)};
  header.previous_end_position = input.ConsumeBool() ? consume_position(input) : header.position;
  header.first_sequence = consume_field<uint64_t>(input, input.ConsumeIntegralInRange(0, 30));
  std::memcpy(batch.data(), &header, sizeof header);
  header.checksum = consume_field(input, compute_journal_batch_checksum(batch));
  std::memcpy(batch.data(), &header, sizeof header);
  QFS_CHECK(file.write(kJournalRingOffset + header.position % kRingBytes, batch));
}

}  // namespace

void run_input(FuzzedDataProvider& input) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  {
    const std::shared_ptr<File> file = host.get_disk().open_file(kPath, {.create = true}).value();
    QFS_CHECK(file->write(kMinJournalBytes - 1, "x"));
    write_superblocks(input, *file);
    while (input.remaining_bytes() > 0) write_batch(input, *file);
  }
  uint64_t last_sequence = 0;
  bool has_new_record = false;
  const auto open_journal = [&] {
    last_sequence = 0;
    return Journal::open(host, host.get_disk(), kPath, kMinJournalBytes,
                         [&](const JournalRecord& record) {
                           QFS_CHECK(record.sequence > last_sequence);
                           last_sequence = record.sequence;
                           has_new_record |= record.bytes == "longer than every fuzzed record";
                           return Result<void>();
                         });
  };
  Result<std::unique_ptr<Journal>> journal = open_journal();
  if (!journal) return;
  QFS_CHECK(simulator.run_task(host, (*journal)->release_records((*journal)->get_last_sequence())));
  const uint64_t sequence = (*journal)->append_record({"longer than every fuzzed record"});
  QFS_CHECK(sequence > last_sequence);
  QFS_CHECK(simulator.run_task(host, (*journal)->wait_until_durable(sequence)));
  journal->reset();
  // The release can expose fuzzed batches of a later lap, which may be malformed.
  QFS_CHECK(!open_journal() || has_new_record);
}

}  // namespace quorumfs
