#include "rpc/peer_release.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>

#include "rpc/program_version.h"

namespace quorumfs {
namespace {

// The feature version does not show the release, because `max_feature_version` lowers it.
constexpr std::string_view kOldestPeerRelease = "0.7.0";

// A missing or malformed component counts as 0.
std::array<uint32_t, 2> parse_major_and_minor(const std::string& release) {
  const std::vector<std::string> fields = absl::StrSplit(release, '.');
  std::array<uint32_t, 2> numbers{};
  for (size_t i = 0; i < std::min(fields.size(), numbers.size()); ++i) {
    if (!absl::SimpleAtoi(fields[i], &numbers[i])) numbers[i] = 0;
  }
  return numbers;
}

}  // namespace

Result<void> check_peer_release(std::string_view program_name,
                                const proto::ProgramVersion& program) {
  const std::string& release = program.release();
  if (parse_major_and_minor(release) >= parse_major_and_minor(std::string(kOldestPeerRelease)))
    return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} has release {}, but release {} runs only beside {} or later; upgrade "
                    "through {}, or stop the cluster and upgrade all machines",
                    program_name, release.empty() ? "0.5.0 or earlier" : release, get_release(),
                    kOldestPeerRelease, kOldestPeerRelease);
}

}  // namespace quorumfs
