#include "client_fixture.h"

namespace quorumfs {
namespace {

using ExtendedAttributeTest = ClientFixture;

TEST_F(ExtendedAttributeTest, OldHandleDoesNotReachARecreatedFile) {
  const FileHandle new_file = create_file("file", CreateMode::kRecreate);
  ASSERT_TRUE(is_ok(run(*second, second->set_extended_attribute(new_file, "user.a", "new"))));
  constexpr ErrorCode kExpected = ErrorCode::kFileGone;
  EXPECT_TRUE(
      is_error(run(*first, first->set_extended_attribute(file, "user.a", "old")), kExpected));
  EXPECT_TRUE(is_error(run(*first, first->get_extended_attribute(file, "user.a")), kExpected));
  EXPECT_EQ(get_value(run(*first, first->get_extended_attribute(new_file, "user.a"))), "new");
}

}  // namespace
}  // namespace quorumfs
