#include "client/sequence_prefetcher.h"

#include <algorithm>
#include <charconv>

namespace quorumfs {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMaxDigitCount = 12;
// A smaller file would double its metadata requests for little gain.
constexpr uint64_t kMinFileSize = 256 << 10;
constexpr size_t kMaxFileCount = 4096;
constexpr size_t kMaxSequenceCount = 32;
constexpr uint64_t kMaxDistance = 8;
// A sequence may be ahead by the bytes that it has read, divided by this.
constexpr uint64_t kReadBytesDivisor = 4;
// For this long after the start of a file, its sequence has a share of the total.
constexpr Duration kActivePeriod = 2s;

}  // namespace

std::optional<NumberedName> NumberedName::parse(std::string_view name) {
  size_t stem_length = name.rfind('.');
  if (name.find_first_not_of(kDigits, stem_length + 1) == name.npos) stem_length = name.npos;
  const size_t last = name.substr(0, stem_length).find_last_of(kDigits);
  if (last == name.npos) return std::nullopt;
  const size_t first = name.find_last_not_of(kDigits, last) + 1;
  if (last - first >= kMaxDigitCount) return std::nullopt;
  NumberedName result{.prefix = std::string(name.substr(0, first)),
                      .suffix = std::string(name.substr(last + 1)),
                      .digit_count = last + 1 - first};
  std::from_chars(name.data() + first, name.data() + last + 1, result.number);
  return result;
}

std::string NumberedName::format_with_number(int64_t other_number) const {
  return fmt::format("{}{:0{}}{}", prefix, other_number, digit_count, suffix);
}

SequencePrefetcher::SequencePrefetcher(Runtime& runtime, uint64_t max_total_bytes,
                                       LookupFunction look_up_entry, FetchFunction fetch_file)
    : runtime_(runtime),
      max_total_bytes_(max_total_bytes),
      look_up_entry_(std::move(look_up_entry)),
      fetch_file_(std::move(fetch_file)) {}

void SequencePrefetcher::record_entry(InodeId directory_id, std::string_view name,
                                      const FileAttributes& attributes) {
  if (max_total_bytes_ == 0 || !attributes.is_regular_file() || attributes.size < kMinFileSize)
    return;
  std::optional<NumberedName> numbered_name = NumberedName::parse(name);
  if (!numbered_name) return;
  if (files_.size() >= kMaxFileCount) files_.clear();
  File& file = files_[attributes.handle];
  // A file that has been read whole may be played again.
  file = {directory_id, std::move(*numbered_name), attributes.size,
          file.read_bytes < attributes.size ? file.read_bytes : 0,
          file.size == attributes.size ? file.prefetch_expiry_time : TimePoint()};
}

bool SequencePrefetcher::record_read(FileHandle handle, uint64_t offset, uint64_t length) {
  const auto found = files_.find(handle);
  if (found == files_.end() || offset >= found->second.size) return false;
  File& file = found->second;
  length = std::min(length, file.size - offset);
  Sequence& sequence = find_or_add_sequence(file);
  if (file.read_bytes == 0 && sequence.handle != handle) advance_sequence(sequence, handle, file);
  file.read_bytes += length;
  if (sequence.handle == handle) sequence.file.read_bytes += length;
  return runtime_.get_time() < file.prefetch_expiry_time;
}

SequencePrefetcher::Sequence& SequencePrefetcher::find_or_add_sequence(const File& file) {
  SequenceKey key{file.directory_id, file.name.prefix, file.name.suffix};
  if (sequences_.size() >= kMaxSequenceCount && !sequences_.contains(key)) {
    sequences_.erase(std::ranges::min_element(
        sequences_, {}, [](const auto& entry) { return entry.second.start_time; }));
  }
  return sequences_.try_emplace(std::move(key), runtime_).first->second;
}

void SequencePrefetcher::advance_sequence(Sequence& sequence, FileHandle handle, const File& file) {
  const File previous = std::exchange(sequence.file, file);
  const int64_t step = file.name.number - previous.name.number;
  const bool has_same_step = std::exchange(sequence.step, step) == step && step != 0;
  const bool was_read_whole = previous.read_bytes >= previous.size;
  if (!has_same_step || !was_read_whole) {
    sequence.tasks.cancel_all();
    sequence.read_bytes = 0;
    sequence.next_distance = 0;
  }
  if (was_read_whole) sequence.read_bytes += previous.size;
  sequence.handle = handle;
  sequence.start_time = runtime_.get_time();
  sequence.next_distance = std::max<int64_t>(sequence.next_distance - 1, 1);

  const uint64_t other_count = std::ranges::count_if(sequences_, [&](const auto& entry) {
    const Sequence& other = entry.second;
    return &other != &sequence && other.max_distance > 0 &&
           sequence.start_time < other.start_time + kActivePeriod;
  });
  const uint64_t share_bytes = max_total_bytes_ / (other_count + 1);
  const uint64_t byte_count = std::min(sequence.read_bytes / kReadBytesDivisor, share_bytes);
  // Of a file that exceeds the share, only the start is fetched.
  sequence.max_distance = static_cast<int64_t>(std::min(byte_count / file.size, kMaxDistance));
  if (byte_count == share_bytes)
    sequence.max_distance = std::max<int64_t>(sequence.max_distance, 1);
  if (sequence.max_distance == 0) return;
  sequence.max_file_bytes = byte_count / sequence.max_distance;
  if (sequence.tasks.get_task_count() == 0) sequence.tasks.spawn(fetch_following_files(sequence));
}

Task<void> SequencePrefetcher::fetch_following_files(Sequence& sequence) {
  while (sequence.next_distance <= sequence.max_distance) {
    const File& file = sequence.file;
    const int64_t number = file.name.number + sequence.next_distance++ * sequence.step;
    if (number < 0) co_return;
    const Result<FileAttributes> attributes =
        co_await look_up_entry_(file.directory_id, file.name.format_with_number(number));
    if (!attributes || !attributes->is_regular_file()) co_return;
    co_await fetch_file_(attributes->handle, std::min(attributes->size, sequence.max_file_bytes));
    if (const auto found = files_.find(attributes->handle);
        found != files_.end() && attributes->size <= sequence.max_file_bytes) {
      found->second.prefetch_expiry_time = runtime_.get_time() + kActivePeriod;
    }
  }
}

}  // namespace quorumfs
