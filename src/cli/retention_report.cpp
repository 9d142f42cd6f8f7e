#include "cli/retention_report.h"

#include <fmt/chrono.h>

#include <map>

#include "cluster/backup_retention.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxPrintedBackupCount = 10;

struct HolderBytes {
  uint64_t retained_bytes = 0;
  uint64_t exclusive_bytes = 0;
};

Json describe_creation_time(const proto::RetainedBackup& backup) {
  if (backup.creation_time_ns() == 0) return nullptr;
  return fmt::format("{:%FT%TZ}",
                     fmt::gmtime(std::time_t{Duration(backup.creation_time_ns()) / 1s}));
}

std::string format_optional_text(const Json& text) {
  return text.is_null() ? "-" : escape_name(text.get<std::string>());
}

}  // namespace

Json describe_retention(const proto::BackupRetention& retention,
                        const proto::RetentionUsage& usage) {
  std::map<uint64_t, HolderBytes> bytes_by_holder;
  for (const proto::RetentionUsage::Holder& holder : usage.holders()) {
    bytes_by_holder[holder.holder_id()].retained_bytes += holder.retained_bytes();
    bytes_by_holder[holder.holder_id()].exclusive_bytes += holder.exclusive_bytes();
  }
  std::vector<proto::RetainedBackup> backups = list_retained_backups(retention);
  std::ranges::sort(backups, std::greater(), [&](const proto::RetainedBackup& backup) {
    return std::pair(bytes_by_holder[backup.backup_id()].retained_bytes, backup.map_version());
  });
  Json descriptions = Json::array();
  for (const proto::RetainedBackup& backup : backups) {
    const HolderBytes& bytes = bytes_by_holder[backup.backup_id()];
    const uint64_t remaining_ms =
        std::max(backup.expiry_clock_ms(), retention.clock_ms()) - retention.clock_ms();
    descriptions.push_back({{"id", format_id(backup.backup_id())},
                            {"name", backup.name().empty() ? Json() : Json(backup.name())},
                            {"creation_time", describe_creation_time(backup)},
                            {"remaining_seconds", remaining_ms / 1000},
                            {"retained_bytes", bytes.retained_bytes},
                            {"exclusive_bytes", bytes.exclusive_bytes}});
  }
  return {{"retained_bytes", backups.empty() ? 0 : usage.retained_bytes()},
          {"backups", descriptions}};
}

std::string format_retention_summary(const Json& retention) {
  if (retention["backups"].empty()) return "none retained";
  return fmt::format("{} retained, with {} raw that no file uses", retention["backups"].size(),
                     format_byte_count(retention["retained_bytes"]));
}

void print_retained_backups(const Json& retention, bool shows_all) {
  const Json& backups = retention["backups"];
  if (backups.empty()) return;
  const size_t printed_count =
      shows_all ? backups.size() : std::min(backups.size(), kMaxPrintedBackupCount);
  std::vector<std::vector<std::string>> rows{
      {"BACKUP", "NAME", "CREATED", "HOURS_LEFT", "RETAINED", "EXCLUSIVE"}};
  for (size_t i = 0; i < printed_count; ++i) {
    const Json& backup = backups[i];
    rows.push_back({backup["id"], format_optional_text(backup["name"]),
                    format_optional_text(backup["creation_time"]),
                    fmt::format("{:.1f}", backup["remaining_seconds"].get<double>() * 1s / 1h),
                    format_byte_count(backup["retained_bytes"]),
                    format_byte_count(backup["exclusive_bytes"])});
  }
  fmt::print("\n");
  print_table(rows);
  if (printed_count < backups.size())
    fmt::print("{} backups are not shown; see --all\n", backups.size() - printed_count);
}

}  // namespace quorumfs
