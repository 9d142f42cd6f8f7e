#include "node/hung_disk_exit.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <exception>
#include <string>

#include "common/log.h"

namespace quorumfs {

void exit_with_hung_disks(const std::vector<std::filesystem::path>& working_directories) {
  flush_log();
  std::vector<int> descriptors;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int descriptor = std::stoi(entry.path().filename());
    const std::filesystem::path target = std::filesystem::read_symlink(entry, ignored);
    const auto contains_target = [&](const std::filesystem::path& directory) {
      return (target / "").native().starts_with((directory / "").native());
    };
    const bool is_socket = target.native().starts_with("socket:");
    if (is_socket || std::ranges::any_of(working_directories, contains_target)) {
      descriptors.push_back(descriptor);
    }
  }
  // A thread that loses its socket throws, which must not make this exit a failure.
  std::set_terminate([] {
    while (true) ::pause();
  });
  // After close(), a thread that still runs could write to whatever file got the number next.
  const int unusable_descriptor = ::open("/", O_PATH | O_CLOEXEC);
  for (const int descriptor : descriptors) ::dup2(unusable_descriptor, descriptor);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace quorumfs
