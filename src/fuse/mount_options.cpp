#include "fuse/mount_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/overload_retry.h"

namespace quorumfs {
namespace {

constexpr std::string_view kKernelOptions[] = {
    "ro",     "rw",   "suid",  "nosuid",  "dev",         "nodev", "exec",
    "noexec", "sync", "async", "noatime", "allow_other", "debug"};
// mount(8) interprets these itself, and passes them on.
constexpr std::string_view kIgnoredOptions[] = {"defaults", "auto",      "noauto", "nofail",
                                                "_netdev",  "user",      "users",  "nouser",
                                                "relatime", "nodiratime"};
constexpr uint32_t kMaxAttributeTimeoutMs = 3'600'000;
// The mount briefly needs a descriptor for each lower number.
constexpr uint32_t kMaxDeviceMinor = 999;

template <typename Names>
bool contains_name(const Names& names, std::string_view name) {
  return std::ranges::find(names, name) != std::end(names);
}

// `item` is KEY=VALUE.
Result<uint32_t> parse_value(const std::string& item, uint32_t max_value) {
  uint32_t value = 0;
  if (absl::SimpleAtoi(item.substr(item.find('=') + 1), &value) && value <= max_value) return value;
  return make_error(ErrorCode::kInvalidArgument,
                    "mount option '{}': expected an integer from 0 to {}", item, max_value);
}

}  // namespace

Deadline MountOptions::get_retry_deadline(TimePoint start_time) const {
  return is_hard ? kNoDeadline : start_time + kWriteRetryTimeout;
}

Result<MountOptions> parse_mount_options(std::string_view text) {
  MountOptions options{.text = std::string(text)};
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& item : items) {
    if (item == "writeback") {
      options.is_writeback = true;
    } else if (item == "hard") {
      options.is_hard = true;
    } else if (item == "async_dio") {
      options.uses_async_dio = true;
    } else if (item == "samba") {
      options.is_samba_gateway = true;
    } else if (item == "nopoll") {
      options.is_polling_enabled = false;
    } else if (item.starts_with("attribute_timeout_ms=")) {
      QFS_ASSIGN_OR_RETURN(const uint32_t timeout_ms, parse_value(item, kMaxAttributeTimeoutMs));
      options.attribute_timeout = std::chrono::milliseconds(timeout_ms);
    } else if (item.starts_with("device_minor=")) {
      QFS_ASSIGN_OR_RETURN(options.device_minor, parse_value(item, kMaxDeviceMinor));
    } else if (contains_name(kKernelOptions, item) || item.starts_with("context=")) {
      options.kernel_options.push_back(item);
    } else if (!contains_name(kIgnoredOptions, item) && !item.starts_with("x-") &&
               !item.starts_with("comment=")) {
      return make_error(ErrorCode::kInvalidArgument, "unknown mount option '{}'", item);
    }
  }
  return options;
}

}  // namespace quorumfs
