#include "cli/local_cluster/layout.h"

#include <dirent.h>
#include <sys/file.h>

#include <charconv>

namespace quorumfs {

Result<LocalClusterLayout> LocalClusterLayout::open(const std::string& directory) {
  DIR* handle = opendir(directory.c_str());
  if (handle == nullptr) return make_system_error(errno, "open " + directory);
  LocalClusterLayout layout;
  layout.lock_ = std::shared_ptr<DIR>(handle, closedir);
  if (flock(dirfd(handle), LOCK_EX) != 0) return make_system_error(errno, "lock " + directory);
  std::error_code error;
  layout.root_ = std::filesystem::canonical(directory, error);
  if (error) return make_system_error(error.value(), "resolve " + directory);
  return layout;
}

int LocalClusterLayout::count_entries(const std::filesystem::path& directory,
                                      std::string_view prefix, std::string_view suffix) {
  int count = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix)) continue;
    int index = 0;
    const auto parsed = std::from_chars(&name[prefix.size()], name.data() + name.size(), index);
    if (parsed.ec == std::errc() && parsed.ptr == suffix && index < kMaxLocalNodeCount) {
      count = std::max(count, index + 1);
    }
  }
  return count;
}

}  // namespace quorumfs
