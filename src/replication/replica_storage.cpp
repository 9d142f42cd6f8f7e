#include "replication/replica_storage.h"

#include "common/key_encoding.h"
#include "common/log.h"
#include "io/disk/restart_reserve.h"
#include "io/runtime/detached_task.h"
#include "io/store/key_value_copy.h"
#include "raft/options.h"

namespace quorumfs {
namespace {

constexpr char kDirectory[] = "replication";
constexpr char kJournalPath[] = "replication/journal";
constexpr char kStorePath[] = "replication/store";
constexpr char kReservePath[] = "replication/reserve";
constexpr Duration kNoSpaceRetryInterval = 1s;
// The controller replaces the replicas of a node that reports an error.
constexpr Duration kNoSpaceReportDelay = 1min;

constexpr std::string_view kFormatVersion = "1";
constexpr std::string_view kFormatVersionKey = "V";
constexpr char kDescriptorTag = 'D';
constexpr char kDataTag = 'S';

// A journal record is the instance id, the write number and these flags, followed by a part of a
// RaftWrite. The parts of one write are consecutive records.
constexpr size_t kRecordHeaderBytes = 17;
constexpr uint8_t kFirstPartFlag = 1;
constexpr uint8_t kLastPartFlag = 2;

// A stored CopyPosition is the instance id and the snapshot id, followed by the next key.
constexpr size_t kPositionHeaderBytes = 16;

// Covers a checkpoint, and a temporary lack of descriptors.
constexpr Duration kJournalRecheckDelay = 1min;

Result<void> write_records(KeyValueStore& store, uint64_t data_id,
                           const std::string& encoded_records) {
  proto::KeyValueRecordList list;
  if (!list.ParseFromString(encoded_records)) {
    return make_error(ErrorCode::kProtocolError, "encoded_records of {} bytes is malformed",
                      encoded_records.size());
  }
  const std::string prefix = get_data_prefix(data_id);
  std::vector<KeyValueUpdate> updates;
  updates.reserve(list.records_size());
  for (proto::KeyValueRecord& record : *list.mutable_records()) {
    updates.push_back({.key = record.mutable_key()->insert(0, prefix), .value = record.value()});
  }
  return store.write(updates);
}

}  // namespace

std::string get_descriptor_key(GroupId group_id) { return encode_key(kDescriptorTag, group_id); }

std::string get_data_prefix(uint64_t data_id) { return encode_key(kDataTag, data_id); }

std::set<uint64_t> list_data_ids(const proto::ReplicaDescriptor& descriptor) {
  if (!descriptor.has_superseded()) return {descriptor.data_id()};
  return {descriptor.data_id(), descriptor.superseded().state().data_id()};
}

ReplicaStorage::ReplicaStorage(Runtime& runtime, Disk& disk, std::function<void()> failure_handler)
    : runtime_(runtime), disk_(disk), failure_handler_(std::move(failure_handler)) {}

Result<std::vector<StoredReplica>> ReplicaStorage::open(const ReplicationOptions& options) {
  QFS_RETURN_IF_ERROR(disk_.create_directory(kDirectory));
  QFS_ASSIGN_OR_RETURN(store_, open_store_with_reserve(disk_, kStorePath, kReservePath,
                                                       options.restart_reserve_bytes));
  QFS_RETURN_IF_ERROR(check_format_version());
  QFS_ASSIGN_OR_RETURN(ReplicasByInstance replicas, read_descriptors());
  QFS_RETURN_IF_ERROR(open_journal(options.journal_bytes, replicas));
  QFS_RETURN_IF_ERROR(erase_unreferenced_data(replicas));
  if (!interrupted_copies_.empty()) store_calls_.spawn(expire_interrupted_copies());
  std::vector<StoredReplica> result;
  result.reserve(replicas.size());
  for (auto& [instance_id, replica] : replicas) result.push_back(std::move(replica));
  return result;
}

Result<void> ReplicaStorage::check_format_version() {
  QFS_ASSIGN_OR_RETURN(const std::optional<std::string> version, store_->get(kFormatVersionKey));
  if (!version) {
    const KeyValueUpdate update{.key = kFormatVersionKey, .value = kFormatVersion};
    return store_->write({&update, 1});
  }
  if (*version == kFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} has format version {}; this release reads version {}", kStorePath, *version,
                    kFormatVersion);
}

Result<ReplicaStorage::ReplicasByInstance> ReplicaStorage::read_descriptors() {
  std::vector<std::string> values;
  const std::string prefix = encode_key(kDescriptorTag);
  QFS_RETURN_IF_ERROR(
      store_->scan(prefix, get_prefix_end(prefix), [&](std::string_view, std::string_view value) {
        values.emplace_back(value);
        return true;
      }));
  ReplicasByInstance replicas;
  for (const std::string& value : values) {
    proto::ReplicaDescriptor descriptor;
    if (!descriptor.ParseFromString(value)) {
      return make_error(ErrorCode::kCorruption, "{} has a malformed descriptor", kStorePath);
    }
    QFS_ASSIGN_OR_RETURN(auto state, raft::DurableState::from_proto(descriptor.raft_state()));
    descriptor.clear_raft_state();
    replicas.emplace(descriptor.instance_id(), StoredReplica{descriptor, std::move(state)});
  }
  return replicas;
}

Result<void> ReplicaStorage::open_journal(uint64_t journal_bytes, ReplicasByInstance& replicas) {
  std::string encoded_write;
  bool has_first_part = false;
  const auto replay_record = [&](const JournalRecord& journal_record) -> Result<void> {
    const std::string_view record = journal_record.bytes;
    if (record.size() < kRecordHeaderBytes) {
      return make_error(ErrorCode::kCorruption, "{} has a record of {} bytes", kJournalPath,
                        record.size());
    }
    const auto found = replicas.find(decode_key_integer<uint64_t>(record, 0));
    const auto write_number = decode_key_integer<uint64_t>(record, 8);
    const auto flags = decode_key_integer<uint8_t>(record, 16);
    if (journal_record.follows_gap) has_first_part = false;
    if (found == replicas.end()) return {};
    proto::ReplicaDescriptor& descriptor = found->second.descriptor;
    if (write_number <= descriptor.write_number()) return {};
    if ((flags & kFirstPartFlag) != 0) {
      has_first_part = true;
      encoded_write.clear();
    }
    found->second.has_lost_writes |=
        !has_first_part || write_number != descriptor.write_number() + 1;
    if (found->second.has_lost_writes) {
      descriptor.set_write_number(write_number);
      return {};
    }
    encoded_write += record.substr(kRecordHeaderBytes);
    if ((flags & kLastPartFlag) == 0) return {};
    proto::RaftWrite write;
    if (!write.ParseFromString(encoded_write)) {
      return make_error(ErrorCode::kCorruption, "{}: write_number={} of group_id={} is malformed",
                        kJournalPath, write_number, descriptor.group_id());
    }
    descriptor.set_write_number(write_number);
    return found->second.raft_state.replay_write(write);
  };
  QFS_ASSIGN_OR_RETURN(journal_,
                       Journal::open(runtime_, disk_, kJournalPath, journal_bytes, replay_record));
  return {};
}

Result<void> ReplicaStorage::erase_unreferenced_data(const ReplicasByInstance& replicas) {
  std::set<uint64_t> referenced_ids;
  for (const auto& [instance_id, replica] : replicas) {
    referenced_ids.merge(list_data_ids(replica.descriptor));
  }
  std::string begin = encode_key(kDataTag);
  const std::string end = get_prefix_end(begin);
  while (true) {
    std::optional<uint64_t> data_id;
    QFS_RETURN_IF_ERROR(store_->scan(begin, end, [&](std::string_view key, std::string_view) {
      data_id = decode_key_integer<uint64_t>(key, 1);
      return false;
    }));
    if (!data_id) return {};
    if (!referenced_ids.contains(*data_id)) {
      QFS_ASSIGN_OR_RETURN(const bool is_resumable, load_copy_position(*data_id));
      if (!is_resumable) QFS_RETURN_IF_ERROR(erase_records(*data_id));
    }
    begin = get_prefix_end(get_data_prefix(*data_id));
  }
}

Result<bool> ReplicaStorage::load_copy_position(uint64_t data_id) {
  // A scan could also return the position of erased records.
  QFS_ASSIGN_OR_RETURN(const auto value, store_->get(get_data_prefix(data_id)));
  if (!value || value->size() <= kPositionHeaderBytes) return false;
  const CopyPosition position{.data_id = data_id,
                              .instance_id = decode_key_integer<uint64_t>(*value, 0),
                              .snapshot_id = decode_key_integer<uint64_t>(*value, 8),
                              .next_key = value->substr(kPositionHeaderBytes)};
  return interrupted_copies_.emplace(position.instance_id, position).second;
}

Task<Result<void>> ReplicaStorage::write_copy_position(CopyPosition position) {
  const std::string key = get_data_prefix(position.data_id);
  const auto value = encode_key(position.instance_id, position.snapshot_id, position.next_key);
  std::vector<KeyValueUpdate> updates{{.key = key, .value = value}};
  if (position.next_key.empty()) updates[0].kind = KeyValueUpdate::Kind::kErase;
  co_return co_await write_updates(std::move(updates));
}

CopyPosition ReplicaStorage::take_copy_position(uint64_t instance_id) {
  if (auto entry = interrupted_copies_.extract(instance_id)) return std::move(entry.mapped());
  return {.data_id = runtime_.get_random(), .instance_id = instance_id};
}

Task<void> ReplicaStorage::expire_interrupted_copies() {
  // Their sources have then dropped the snapshots.
  co_await runtime_.sleep_for(raft::kMaxCatchUpInterruption);
  for (const auto& [instance_id, position] : std::exchange(interrupted_copies_, {}))
    erase_data(position.data_id);
}

uint64_t ReplicaStorage::append_write(uint64_t instance_id, uint64_t write_number,
                                      const proto::RaftWrite& write) {
  write_appended_.notify_all();
  write.SerializeToString(&write_buffer_);
  std::string_view remaining = write_buffer_;
  const size_t max_part_bytes = journal_->get_max_record_bytes() - kRecordHeaderBytes;
  for (uint8_t flags = kFirstPartFlag;; flags = 0) {
    const std::string_view part = remaining.substr(0, max_part_bytes);
    remaining.remove_prefix(part.size());
    if (remaining.empty()) flags |= kLastPartFlag;
    const uint64_t sequence =
        journal_->append_record({encode_key(instance_id), encode_key(write_number, flags), part});
    if (remaining.empty()) return sequence;
  }
}

Task<Result<void>> ReplicaStorage::wait_until_durable(uint64_t sequence) {
  co_return check_result(co_await journal_->wait_until_durable(sequence));
}

Task<void> ReplicaStorage::wait_for_pending_write() {
  while (!has_pending_write()) co_await write_appended_.wait();
}

Task<Result<void>> ReplicaStorage::run_store_call(std::function<Result<void>()> function) {
  QFS_CO_RETURN_IF_ERROR(check_result({}));
  // RocksDB accepts writes again once the file system has space.
  const Deadline report_time = runtime_.get_time() + kNoSpaceReportDelay;
  Result<void> result = co_await disk_.run(std::ref(function));
  while (has_error(result, ErrorCode::kNoSpace) && !failure_) {
    if (runtime_.get_time() >= report_time) space_error_ = result.error();
    co_await runtime_.sleep_for(kNoSpaceRetryInterval);
    result = co_await disk_.run(std::ref(function));
    if (result) space_error_.reset();
  }
  co_return has_error(result, ErrorCode::kProtocolError) ? result : check_result(result);
}

Task<Result<void>> ReplicaStorage::run_ordered_write(std::function<Result<void>()> function) {
  const auto permit = co_await write_mutex_.acquire();
  co_return co_await run_store_call(std::move(function));
}

Task<Result<void>> ReplicaStorage::write_updates(std::vector<KeyValueUpdate> updates) {
  Buffer bytes = copy_referenced_bytes(updates);
  co_return co_await write_updates(
      UpdateSource([bytes = std::move(bytes), batch = std::move(updates)] { return batch; }));
}

Task<Result<void>> ReplicaStorage::write_updates(UpdateSource list_updates) {
  Task<Result<void>> write = run_ordered_write(
      [this, list_updates = std::move(list_updates)] { return store_->write(list_updates()); });
  co_return *co_await run_in_scope(store_calls_, std::move(write));
}

Task<Result<void>> ReplicaStorage::write_encoded_records(uint64_t data_id,
                                                         std::string encoded_records) {
  Task<Result<void>> write =
      run_ordered_write([this, data_id, records = std::move(encoded_records)] {
        return write_records(*store_, data_id, records);
      });
  co_return *co_await run_in_scope(store_calls_, std::move(write));
}

Task<Result<void>> ReplicaStorage::flush_store() {
  co_return *co_await run_in_scope(store_calls_,
                                   run_store_call([this] { return store_->flush(); }));
}

void ReplicaStorage::free_on_worker(std::shared_ptr<const void> memory) {
  const auto free_memory = +[](Disk& disk, std::shared_ptr<const void> owner) -> Task<void> {
    co_await disk.run([&] { return std::exchange(owner, nullptr) != nullptr; });
  };
  store_calls_.spawn(free_memory(disk_, std::move(memory)));
}

void ReplicaStorage::erase_data(uint64_t data_id, Duration delay) {
  store_calls_.spawn(run_erasure(data_id, delay));
}

Task<void> ReplicaStorage::run_erasure(uint64_t data_id, Duration delay) {
  if (delay > 0s) co_await runtime_.sleep_for(delay);
  std::ignore = co_await run_ordered_write([this, data_id] { return erase_records(data_id); });
}

Task<void> ReplicaStorage::run_scrubber(Duration interval, ScrubThrottle throttle) {
  for (Duration delay = std::min(interval, kFirstScrubDelay); !failure_; delay = interval) {
    co_await runtime_.sleep_for(delay);
    std::ignore = check_result(co_await scrub_journal());
    std::ignore = check_result(co_await verify_store_files(disk_, *store_, throttle));
  }
}

// Succeeds if a restart would replay all records that are durable now.
Task<Result<void>> ReplicaStorage::verify_journal() {
  const uint64_t durable_sequence = journal_->get_durable_sequence();
  const auto replay_journal = [this, durable_sequence]() -> Result<void> {
    uint64_t record_count = 0;
    const auto count_record = [&](const JournalRecord& record) -> Result<void> {
      if (record.sequence <= durable_sequence) ++record_count;
      return {};
    };
    QFS_ASSIGN_OR_RETURN(const auto file, disk_.open_file(kJournalPath, {.is_direct = true}));
    QFS_ASSIGN_OR_RETURN(const RecoveredJournal journal, replay_journal_file(*file, count_record));
    record_count += journal.superblock.released_sequence;
    if (record_count >= durable_sequence) return {};
    return make_error(ErrorCode::kCorruption, "{} lacks {} durable records", kJournalPath,
                      durable_sequence - record_count);
  };
  co_return co_await run_verification(disk_, replay_journal);
}

// The replicas have the effects of all records in memory, and a checkpoint writes them to the
// store.
Task<Result<void>> ReplicaStorage::scrub_journal() {
  const Result<void> result = co_await verify_journal();
  if (result) co_return result;
  QFS_LOG_WARNING("requesting a checkpoint of the damaged journal: {}",
                  format_error(result.error()));
  journal_->request_checkpoint();
  co_await runtime_.sleep_for(kJournalRecheckDelay);
  co_return co_await verify_journal();
}

Result<void> ReplicaStorage::erase_records(uint64_t data_id) {
  const std::string begin = get_data_prefix(data_id);
  const std::string end = get_prefix_end(begin);
  const KeyValueUpdate update{KeyValueUpdate::Kind::kDiscardRange, begin, end};
  return store_->write({&update, 1});
}

Result<void> ReplicaStorage::check_result(Result<void> result) {
  if (!result && !failure_) {
    failure_ = std::move(result.error());
    QFS_LOG_ERROR("stopping all replicas after a disk error: {}", format_error(*failure_));
    failure_handler_();
  }
  if (failure_) return Failure(*failure_);
  return {};
}

}  // namespace quorumfs
