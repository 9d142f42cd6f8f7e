#include "config/host_list.h"

#include <gmock/gmock.h>

#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(HostListTest, CommentsByteOrderMarkAndCrlfAreSkipped) {
  const std::vector<HostEntry> hosts = get_value(
      parse_host_list("\xef\xbb\xbf"
                      "store1\r\n\r\n# rack 2\r\n [fd00::1]:9\track=r2 roles=metadata # new\r\n"
                      "10.0.0.3 name=c directories=/a,/b",
                      "hosts", 7400));
  ASSERT_EQ(hosts.size(), 3);
  EXPECT_EQ(hosts[0].name, "store1");
  EXPECT_EQ(hosts[0].address.port, 7400);
  EXPECT_EQ(hosts[1].address.host, "[fd00::1]");
  EXPECT_EQ(hosts[1].address.port, 9);
  EXPECT_EQ(hosts[1].rack, "r2");
  EXPECT_THAT(hosts[1].roles, ElementsAre("metadata"));
  EXPECT_EQ(hosts[2].name, "c");
  EXPECT_THAT(hosts[2].directories, ElementsAre("/a", "/b"));
}

TEST(HostListTest, InvalidLineIsNamed) {
  for (const std::string line : {"b r1", "b:0", "b,r1", "b roles=all", "b name=../x", "b name=a",
                                 "A:7400", "b rack=", ".."}) {
    const auto hosts = parse_host_list("a\n" + line, "hosts", 7400);
    ASSERT_TRUE(is_error(hosts, ErrorCode::kInvalidArgument)) << line;
    EXPECT_THAT(hosts.error().message, HasSubstr("hosts:2: "));
  }
}

}  // namespace
}  // namespace quorumfs
