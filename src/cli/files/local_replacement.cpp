#include "cli/files/local_replacement.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace quorumfs {

LocalReplacement::LocalReplacement(std::string path)
    : path_(std::move(path)),
      temporary_path_(std::filesystem::path(path_).replace_filename(
          fmt::format(".quorumfs-get-{:08x}{:08x}", arc4random(), arc4random()))) {}

LocalReplacement::~LocalReplacement() { unlink(temporary_path_.c_str()); }

Result<void> LocalReplacement::commit_entry() const {
  if (rename(temporary_path_.c_str(), path_.c_str()) == 0) return {};
  return make_system_error(errno, "rename to " + path_);
}

}  // namespace quorumfs
