#include "fuse/mount_options.h"

#include <gmock/gmock.h>

#include "support/result_assertions.h"

namespace quorumfs {
namespace {

TEST(MountOptionsTest, DefaultsKeepEveryPromise) {
  const MountOptions options = get_value(parse_mount_options(""));
  EXPECT_FALSE(options.is_writeback);
  EXPECT_FALSE(options.is_hard);
  EXPECT_EQ(options.attribute_timeout, 0s);
}

TEST(MountOptionsTest, SeparatesOwnKernelAndFstabOptions) {
  const MountOptions options = get_value(parse_mount_options(
      "ro,_netdev,writeback,x-systemd.automount,attribute_timeout_ms=250,nosuid,nopoll,"
      "hard,nodiratime,comment=text,context=label"));
  EXPECT_TRUE(options.is_writeback);
  EXPECT_TRUE(options.is_hard);
  EXPECT_FALSE(options.is_polling_enabled);
  EXPECT_EQ(options.attribute_timeout, 250ms);
  EXPECT_THAT(options.kernel_options, testing::ElementsAre("ro", "nosuid", "context=label"));
}

TEST(MountOptionsTest, ErrorNamesTheInvalidOption) {
  for (const char* option : {"writback", "attribute_timeout_ms=", "attribute_timeout_ms=-1",
                             "attribute_timeout_ms=3600001"}) {
    const Result<MountOptions> options = parse_mount_options(option);
    ASSERT_TRUE(is_error(options, ErrorCode::kInvalidArgument));
    EXPECT_THAT(options.error().message, testing::HasSubstr(option));
  }
}

}  // namespace
}  // namespace quorumfs
