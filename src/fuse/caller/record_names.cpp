#include "fuse/caller/record_names.h"

#include <sys/stat.h>
#include <unistd.h>

namespace quorumfs {

std::vector<std::filesystem::path> list_record_directories() {
  constexpr const char* kSystemDirectory = "/run/quorumfs-locks";
  if (geteuid() == 0) return {kSystemDirectory};
  return {kSystemDirectory, fmt::format("/run/user/{}/quorumfs-locks", geteuid())};
}

uint64_t get_pid_namespace_id() {
  static const uint64_t namespace_id = [] {
    struct stat status{};
    stat("/proc/self/ns/pid", &status);
    return status.st_ino;
  }();
  return namespace_id;
}

}  // namespace quorumfs
