#include "io/disk/journal.h"

#include <algorithm>
#include <cstring>

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr size_t kInitialBufferBytes = 64 << 10;
// A longer batch would delay its first records without saving much.
constexpr size_t kPreferredBatchBytes = 1 << 20;

Result<std::shared_ptr<File>> open_or_create_file(Runtime& runtime, Disk& disk,
                                                  const std::string& path, uint64_t size_bytes) {
  Result<std::shared_ptr<File>> file = disk.open_file(path, {.is_direct = true});
  if (!has_error(file, ErrorCode::kNotFound)) return file;
  QFS_RETURN_IF_ERROR(create_journal_file(disk, path, size_bytes, runtime.get_random()));
  return disk.open_file(path, {.is_direct = true});
}

}  // namespace

Result<std::unique_ptr<Journal>> Journal::open(Runtime& runtime, Disk& disk,
                                               const std::string& path, uint64_t size_bytes,
                                               const JournalReplayHandler& handler) {
  QFS_ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                       open_or_create_file(runtime, disk, path, size_bytes));
  // A process that was killed may have left complete writes that are not durable yet.
  QFS_RETURN_IF_ERROR(disk.sync_directory(get_parent_path(path)));
  QFS_RETURN_IF_ERROR(file->sync());
  Result<RecoveredJournal> recovered = replay_journal_file(*file, handler);
  if (!recovered) {
    return make_error(recovered.error().code, "{}: {}", path, recovered.error().message);
  }
  // Both copies of the superblock must agree before the space that it releases is overwritten.
  const Buffer superblock = encode_journal_superblock(recovered->superblock);
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    Buffer stored = Buffer::allocate_aligned(kJournalBlockBytes);
    const bool is_readable =
        file->read(offset, {stored.get_mutable_data(), stored.size()}).has_value();
    if (is_readable && stored.get_view() == superblock.get_view()) continue;
    QFS_RETURN_IF_ERROR(file->write(offset, superblock.get_view()));
    QFS_RETURN_IF_ERROR(file->sync());
  }
  return std::unique_ptr<Journal>(new Journal(runtime, std::move(file), std::move(*recovered)));
}

Journal::Journal(Runtime& runtime, std::shared_ptr<File> file, RecoveredJournal recovered)
    : runtime_(runtime),
      file_(std::move(file)),
      superblock_(recovered.superblock),
      written_batches_(std::move(recovered.batches)),
      end_position_(superblock_.start_position),
      last_sequence_(superblock_.released_sequence),
      tasks_(runtime) {
  if (!written_batches_.empty()) {
    end_position_ = written_batches_.back().end_position;
    last_sequence_ = std::max(last_sequence_, written_batches_.back().last_sequence);
  }
  durable_sequence_ = last_sequence_;
  choose_checkpoint_threshold();
  tasks_.spawn(write_batches());
}

// A batch and the space that it skips at the end of a lap fit in half of the ring, so the writer
// waits for space only while a checkpoint is needed.
size_t Journal::get_max_record_bytes() const {
  return superblock_.ring_bytes / 4 / kJournalBlockBytes * kJournalBlockBytes -
         sizeof(JournalBatchHeader) - sizeof(uint32_t);
}

uint64_t Journal::append_record(std::initializer_list<std::string_view> parts) {
  size_t total_length = 0;
  for (const std::string_view part : parts) total_length += part.size();
  QFS_CHECK(total_length <= get_max_record_bytes());
  if (failure_) return ++last_sequence_;

  const auto record_length = static_cast<uint32_t>(total_length);
  QueuedBatch& batch = reserve_batch_space(sizeof record_length + record_length);
  char* output = batch.buffer.get_mutable_data() + batch.length;
  std::memcpy(output, &record_length, sizeof record_length);
  output += sizeof record_length;
  for (const std::string_view part : parts) output = std::ranges::copy(part, output).out;
  batch.length += sizeof record_length + record_length;
  queued_bytes_ += sizeof record_length + record_length;
  batch.last_sequence = ++last_sequence_;
  if (writer_wakeup_.has_waiters()) runtime_.schedule_when_idle(wake_writer_);
  return last_sequence_;
}

Journal::QueuedBatch& Journal::reserve_batch_space(size_t length) {
  if (queued_batches_.empty() || queued_batches_.back().is_sealed ||
      queued_batches_.back().length + length >
          std::min(kPreferredBatchBytes, get_max_record_bytes())) {
    QueuedBatch& batch = queued_batches_.emplace_back();
    batch.first_sequence = last_sequence_ + 1;
    if (!spare_buffers_.empty()) {
      batch.buffer = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
  }
  QueuedBatch& batch = queued_batches_.back();
  if (batch.length + length > batch.buffer.size()) {
    Buffer larger = Buffer::allocate_aligned(round_up_to_journal_block(
        std::max({batch.length + length, 2 * batch.buffer.size(), kInitialBufferBytes})));
    if (!batch.buffer.empty()) {
      std::memcpy(larger.get_mutable_data(), batch.buffer.data(), batch.length);
    }
    batch.buffer = std::move(larger);
  }
  return batch;
}

Task<void> Journal::write_batches() {
  while (!failure_) {
    if (queued_batches_.empty()) {
      co_await writer_wakeup_.wait();
      continue;
    }
    QueuedBatch& batch = queued_batches_.front();
    const TimePoint start_time = runtime_.get_time();
    const uint64_t record_count = batch.last_sequence - batch.first_sequence + 1;
    const Duration interval = pacer_ ? pacer_->choose_interval(record_count, batch.length) : 0s;
    const Duration input_delay = pacer_ && interval == 0s
                                     ? pacer_->choose_input_delay(record_count, batch.length)
                                     : interval;
    if (input_delay > 0s) pacing_handler_(start_time + input_delay);
    if (Result<void> result = co_await write_batch(batch); !result) {
      record_failure(std::move(result.error()));
    }
    if (failure_) break;
    durable_sequence_ = batch.last_sequence;
    queued_bytes_ -= batch.length - sizeof(JournalBatchHeader);
    batch.completed.notify_all();
    // One buffer is written while another is filled.
    if (spare_buffers_.size() < 2 && batch.buffer.size() <= 2 * kPreferredBatchBytes) {
      spare_buffers_.push_back(std::move(batch.buffer));
    }
    queued_batches_.pop_front();
    if (is_checkpoint_needed()) checkpoint_needed_.notify_all();
    if (pacer_) pacer_->record_write(runtime_.get_time() - start_time);
    if (input_delay == 0s) continue;
    if (interval == 0s) pacing_handler_(start_time);
    co_await runtime_.sleep_until(start_time + interval);
    // Input that was deferred until now joins the next batch.
    runtime_.schedule_when_idle(wake_writer_);
    co_await writer_wakeup_.wait();
  }
}

Task<Result<void>> Journal::write_batch(QueuedBatch& batch) {
  batch.is_sealed = true;
  const uint64_t ring_bytes = superblock_.ring_bytes;
  const uint64_t padded_length = round_up_to_journal_block(batch.length);
  const uint64_t remaining_lap_bytes = ring_bytes - end_position_ % ring_bytes;
  const uint64_t position =
      end_position_ + (padded_length <= remaining_lap_bytes ? 0 : remaining_lap_bytes);
  while (position + padded_length > superblock_.start_position + ring_bytes) {
    co_await space_freed_.wait();
  }

  JournalBatchHeader header{.length = static_cast<uint32_t>(batch.length),
                            .journal_id = superblock_.journal_id,
                            .position = position,
                            .previous_end_position = end_position_,
                            .first_sequence = batch.first_sequence};
  char* bytes = batch.buffer.get_mutable_data();
  std::memcpy(bytes, &header, sizeof header);
  header.checksum = compute_journal_batch_checksum({bytes, batch.length});
  std::memcpy(bytes, &header, sizeof header);
  std::memset(bytes + batch.length, 0, padded_length - batch.length);

  QFS_CO_RETURN_IF_ERROR(co_await file_->write_durably(kJournalRingOffset + position % ring_bytes,
                                                       batch.buffer.get_slice(0, padded_length)));
  end_position_ = position + padded_length;
  written_batches_.push_back({batch.last_sequence, end_position_});
  co_return Result<void>();
}

Task<Result<void>> Journal::wait_until_durable(uint64_t sequence, Deadline deadline) {
  QFS_CHECK(sequence <= last_sequence_);
  if (sequence > durable_sequence_ && !failure_) {
    co_await std::ranges::lower_bound(queued_batches_, sequence, {}, &QueuedBatch::last_sequence)
        ->completed.wait(deadline);
  }
  if (sequence <= durable_sequence_) co_return Result<void>();
  if (failure_) co_return Failure(*failure_);
  co_return make_error(ErrorCode::kDeadlineExceeded,
                       "journal record {} was not durable at the deadline", sequence);
}

bool Journal::is_checkpoint_needed() const {
  return !failure_ && end_position_ - superblock_.start_position >= checkpoint_threshold_bytes_;
}

// The nodes of a segment receive the same number of bytes. With one threshold they would all
// checkpoint together, which no quorum hides.
void Journal::choose_checkpoint_threshold() {
  const uint64_t ring_bytes = superblock_.ring_bytes;
  checkpoint_threshold_bytes_ = ring_bytes / 2 - runtime_.get_random_below(ring_bytes / 6);
}

void Journal::request_checkpoint() {
  checkpoint_threshold_bytes_ = 0;
  checkpoint_needed_.notify_all();
}

Task<bool> Journal::wait_until_checkpoint_needed(Deadline deadline) {
  return checkpoint_needed_.wait_until([this] { return is_checkpoint_needed(); }, deadline);
}

Task<Result<void>> Journal::release_records(uint64_t sequence) {
  QFS_CHECK(sequence <= last_sequence_);
  if (failure_) co_return Failure(*failure_);
  JournalSuperblock superblock = superblock_;
  superblock.released_sequence = std::max(superblock.released_sequence, sequence);
  for (const JournalBatchEnd& batch : written_batches_) {
    if (batch.last_sequence > superblock.released_sequence) break;
    superblock.start_position = batch.end_position;
  }
  if (superblock.released_sequence == superblock_.released_sequence &&
      superblock.start_position == superblock_.start_position && checkpoint_threshold_bytes_ > 0) {
    co_return Result<void>();
  }

  const Buffer block = encode_journal_superblock(superblock);
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    if (Result<void> result = co_await file_->write_durably(offset, block); !result) {
      record_failure(result.error());
      co_return result;
    }
  }
  superblock_ = superblock;
  choose_checkpoint_threshold();
  while (!written_batches_.empty() &&
         written_batches_.front().end_position <= superblock_.start_position) {
    written_batches_.pop_front();
  }
  space_freed_.notify_all();
  co_return Result<void>();
}

void Journal::record_failure(Error error) {
  if (failure_) return;
  QFS_LOG_ERROR("journal write failed, no further record becomes durable: {}", format_error(error));
  failure_ = std::move(error);
  for (QueuedBatch& batch : queued_batches_) batch.completed.notify_all();
}

}  // namespace quorumfs
