#pragma once

#include <sys/resource.h>

#include "io/process/descriptor.h"
#include "support/result_assertions.h"

namespace quorumfs {

// Lowers the process's RLIMIT_NOFILE until it is destroyed.
class ScopedDescriptorLimit {
 public:
  // Afterwards at most `free_count` more descriptors can be opened.
  explicit ScopedDescriptorLimit(rlim_t free_count) {
    EXPECT_EQ(getrlimit(RLIMIT_NOFILE, &old_limit_), 0);
    const rlim_t lowest_free_number = get_value(Descriptor::open_path("/", O_RDONLY)).get_number();
    const rlimit limit{free_count == 0 ? 0 : lowest_free_number + free_count, old_limit_.rlim_max};
    EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  ScopedDescriptorLimit(const ScopedDescriptorLimit&) = delete;
  ~ScopedDescriptorLimit() { setrlimit(RLIMIT_NOFILE, &old_limit_); }

 private:
  rlimit old_limit_{};
};

}  // namespace quorumfs
