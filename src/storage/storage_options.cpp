#include "storage/storage_options.h"

#include "io/disk/journal_format.h"

namespace quorumfs {

Result<void> validate_storage_options(const StorageOptions& options) {
  const auto refuse = [](std::string_view key, auto value, std::string_view expected) {
    return make_error(ErrorCode::kInvalidArgument, "storage.{} is {}, expected {}", key, value,
                      expected);
  };
  if (options.journal_bytes < kMinJournalBytes || options.journal_bytes > kMaxJournalBytes) {
    return refuse("journal_bytes", options.journal_bytes,
                  fmt::format("{} to {}", kMinJournalBytes, kMaxJournalBytes));
  }
  if (options.checkpoint_interval < 1ms) {
    return refuse("checkpoint_interval_ms", options.checkpoint_interval / 1ms, "at least 1");
  }
  if (options.scrub_interval < 1ms) {
    return refuse("scrub_interval_ms", options.scrub_interval / 1ms, "at least 1");
  }
  if (options.max_queued_bytes == 0) return refuse("max_queued_bytes", 0, "at least 1");
  if (!(options.reserved_percent >= 0 && options.reserved_percent <= 50)) {
    return refuse("reserved_percent", options.reserved_percent, "0 to 50");
  }
  if (!(options.fast_fill_percent >= 0 && options.fast_fill_percent <= 95)) {
    return refuse("fast_fill_percent", options.fast_fill_percent, "0 to 95");
  }
  return {};
}

}  // namespace quorumfs
