#pragma once

#include <string>

#include "common/result.h"

namespace quorumfs {

// A temporary name beside a local path, under which its new entry is prepared. Destruction removes
// that name. All calls block.
class LocalReplacement {
 public:
  explicit LocalReplacement(std::string path);
  LocalReplacement(const LocalReplacement&) = delete;
  ~LocalReplacement();

  const std::string& get_temporary_path() const { return temporary_path_; }
  // Renames the temporary entry to the path. A symlink there is replaced, not followed.
  Result<void> commit_entry() const;

 private:
  const std::string path_;
  const std::string temporary_path_;
};

}  // namespace quorumfs
