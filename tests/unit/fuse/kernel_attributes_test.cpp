#include "fuse/nodes/kernel_attributes.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace quorumfs {
namespace {

const TimePoint kStartTime = TimePoint() + 1h;

// The start of an update changes neither the version nor the ctime.
FileAttributes make_attributes(uint64_t generation, bool is_frozen) {
  FileAttributes attributes;
  attributes.handle = {.inode_id = 7, .generation = generation};
  attributes.mode = S_IFREG | 0644;
  attributes.is_frozen = is_frozen;
  return attributes;
}

TEST(KernelAttributesTest, NewGenerationReplacesTheResultOfALaterOverlappingRequest) {
  KernelAttributes attributes;
  attributes.record_attributes(make_attributes(1, true), kStartTime + 1ms, kStartTime + 2ms);
  attributes.record_attributes(make_attributes(2, false), kStartTime, kStartTime + 3ms);
  EXPECT_FALSE(attributes.get_latest().is_frozen);
}

TEST(KernelAttributesTest, OldGenerationOfALaterOverlappingRequestIsIgnored) {
  KernelAttributes attributes;
  attributes.record_attributes(make_attributes(2, false), kStartTime, kStartTime + 2ms);
  attributes.record_attributes(make_attributes(1, true), kStartTime + 1ms, kStartTime + 3ms);
  EXPECT_FALSE(attributes.get_latest().is_frozen);
}

}  // namespace
}  // namespace quorumfs
