#include "fuse/writes/write_plan.h"

#include <gtest/gtest.h>

#include "client/file_types.h"
#include "common/end_of_file_offset.h"

namespace quorumfs {
namespace {

constexpr pid_t kThreadId = 7;

MatchedWrite make_write(WriteKind kind, uint64_t offset) {
  return {.thread_id = kThreadId,
          .request = {.offset = offset, .data = Buffer::copy_from("data")},
          .match = {.kind = kind},
          .range = {offset, offset + 4}};
}

WritePlan plan_first_part() {
  MatchedWrite append = make_write(WriteKind::kAppend, 10);
  append.match.call_length = 8;
  return plan_write(append, {});
}

TEST(WritePlanTest, OnlyAnOverwriteUsesTheOffsetOfTheKernel) {
  EXPECT_EQ(plan_write(make_write(WriteKind::kOverwrite, 10), {}).offset, 10);
  EXPECT_EQ(plan_write(make_write(WriteKind::kAppend, 10), {}).offset, kAppendOffset);
}

TEST(WritePlanTest, AmbiguousWriteIsCommittedOnlyAtTheEndOfTheFile) {
  const WritePlan plan = plan_write(make_write(WriteKind::kAmbiguous, 10), {});
  EXPECT_EQ(plan.offset, 10 | kEndOfFileOffsetFlag);
  EXPECT_FALSE(plan.may_be_buffered);
}

TEST(WritePlanTest, OnlyAnUnfinishedAppendOfTheThreadHasANextPart) {
  const WritePlan finished = plan_write(make_write(WriteKind::kAppend, 10), {});
  EXPECT_FALSE(is_next_part(finished.last_append, kThreadId, 14));
  EXPECT_TRUE(is_next_part(plan_first_part().last_append, kThreadId, 14));
  EXPECT_FALSE(is_next_part(plan_first_part().last_append, kThreadId + 1, 14));
}

TEST(WritePlanTest, AsynchronousPartAfterAFailedPartIsRefused) {
  MatchedWrite part = make_write(WriteKind::kAppend, 14);
  part.follows_append = true;
  EXPECT_FALSE(plan_write(part, LastAppend{.allows_next_part = true}).follows_failed_part);
  EXPECT_TRUE(plan_write(part, plan_first_part().last_append).follows_failed_part);
  part.is_synchronous = true;
  EXPECT_FALSE(plan_write(part, plan_first_part().last_append).follows_failed_part);
}

TEST(WritePlanTest, OnlyAnExtendingOverwriteEndsTheAppendOfItsThread) {
  MatchedWrite overwrite = make_write(WriteKind::kOverwrite, 20);
  EXPECT_FALSE(plan_write(overwrite, plan_first_part().last_append).last_append);
  overwrite.request.may_be_within_size = true;
  EXPECT_TRUE(plan_write(overwrite, plan_first_part().last_append).last_append);
}

}  // namespace
}  // namespace quorumfs
